# One statement a line, in which \n is a line break. BatonDB must answer as Cassandra does,
# or, after " ==> ", refuse the statement with that text. See CassandraDifferentialTest.

# A parcel tracker, as an application would write it
CREATE KEYSPACE IF NOT EXISTS app WITH REPLICATION = { 'class' : 'SimpleStrategy', 'replication_factor' : '1' };
CREATE KEYSPACE app WITH REPLICATION = { 'class' : 'SimpleStrategy', 'replication_factor' : '1' }
SELECT * FROM missing.users
USE app;
USE missing
CREATE TABLE IF NOT EXISTS users (\n  id uuid PRIMARY KEY,\n  name varchar,\n  email text, -- the login\n  age int,\n  created_at timestamp,\n);
CREATE TABLE users (id uuid PRIMARY KEY)
CREATE TABLE scans (depot ascii, day date, at timestamp, id timeuuid, parcel text, weight float, PRIMARY KEY ((depot, day), at, id)) WITH CLUSTERING ORDER BY (at DESC, id ASC) AND compaction = {'class': 'TimeWindowCompactionStrategy', 'compaction_window_unit': 'DAYS', 'compaction_window_size': 1} AND comment = 'by depot' AND gc_grace_seconds = 3600
INSERT INTO users (id, name, email, age, created_at) VALUES (5b6962dd-3f90-4c93-8f61-eabfa4a803e2, 'O''Neil', 'o@example.com', 41, '2024-03-01 10:15:00+0000');
INSERT INTO app.users (id, name) VALUES (E7CD5752-BC0D-4157-A80F-7523ADD8DBCD, $$it's "quoted"; ?$$) IF NOT EXISTS
insert into APP.Users (ID, "name") values (e7cd5752-bc0d-4157-a80f-7523add8dbcd, 'second') if not exists;;
SELECT * FROM users
SELECT name AS "Full Name", age years FROM users
SELECT name AS "Full Name", age AS years FROM users WHERE id IN (5b6962dd-3f90-4c93-8f61-eabfa4a803e2, e7cd5752-bc0d-4157-a80f-7523add8dbcd)
UPDATE users SET age = 42, email = null WHERE id = 5b6962dd-3f90-4c93-8f61-eabfa4a803e2 IF age = 41 AND name != 'x'
UPDATE users SET age = 43 WHERE id = 5b6962dd-3f90-4c93-8f61-eabfa4a803e2 IF age IN (40, 41) AND email = NULL
UPDATE users SET age = 1 WHERE id = 00000000-0000-4000-8000-000000000000 IF EXISTS
ALTER TABLE users ADD phone text
ALTER TABLE users ADD phone text
ALTER TABLE users ADD IF NOT EXISTS phone text
ALTER TABLE users ADD (city text, verified boolean)
DELETE email, phone FROM users WHERE id = 5b6962dd-3f90-4c93-8f61-eabfa4a803e2
SELECT /* all */ * FROM users // of them\n
SELECT * FROM users -- without a line break
BEGIN BATCH\n INSERT INTO scans (depot, day, at, id, parcel, weight) VALUES ('LDS', '2027-01-08', '2027-01-08T09:00:00Z', 50554d6e-29bb-11e5-b345-feff819cdc9f, 'P1', 1.5);\n INSERT INTO scans (depot, day, at, id, parcel) VALUES ('LDS', '2027-01-08', '2027-01-08 10:00', 50554d6e-29bb-11e5-b345-feff819cdc9f, 'P2');\nAPPLY BATCH;
BEGIN UNLOGGED BATCH UPDATE users SET city = 'York' WHERE id = 5b6962dd-3f90-4c93-8f61-eabfa4a803e2 UPDATE scans SET weight = 2 WHERE depot = 'YRK' AND day = '2027-01-08' AND at = 0 AND id = 50554d6e-29bb-11e5-b345-feff819cdc9f APPLY BATCH
BEGIN BATCH APPLY BATCH
SELECT * FROM scans WHERE depot = 'LDS' AND day = '2027-01-08' LIMIT 1
SELECT parcel FROM scans WHERE depot = 'LDS' AND day = '2027-01-08' AND at > '2027-01-08' AND at <= '2027-01-08 10:00:00' ORDER BY at ASC
SELECT * FROM scans WHERE depot IN ('YRK', 'LDS') AND day = '2027-01-08' ORDER BY at LIMIT 2
SELECT COUNT(*) FROM scans WHERE (depot = 'LDS') AND ((day = '2027-01-08')) LIMIT 1
DELETE FROM scans WHERE depot = 'LDS' AND day = '2027-01-08' AND at < '2027-01-08 09:30'
SELECT * FROM scans

# The liveness of a row, and statements of one batch on one row
CREATE TABLE t (k int, c int, v int, w text, PRIMARY KEY (k, c))
UPDATE t SET v = 1 WHERE k = 1 AND c = 1
INSERT INTO t (k, c, v) VALUES (1, 2, 1)
UPDATE t SET v = null WHERE k = 1 AND c IN (1, 2, 3)
SELECT * FROM t WHERE k = 1
INSERT INTO t (k, c) VALUES (1, 1) IF NOT EXISTS
INSERT INTO t (k, c) VALUES (1, 2) IF NOT EXISTS
BEGIN BATCH INSERT INTO t (k, c, v, w) VALUES (2, 1, -1, 'b') INSERT INTO t (k, c, v, w) VALUES (2, 1, 5, 'a') DELETE FROM t WHERE k = 2 AND c = 2 INSERT INTO t (k, c, v) VALUES (2, 2, 1) APPLY BATCH
BEGIN BATCH UPDATE t SET v = 1 WHERE k = 2 AND c = 1 IF v = 7 UPDATE t SET w = 'x' WHERE k = 2 AND c = 3 APPLY BATCH
BEGIN BATCH DELETE FROM t WHERE k = 1 AND c > 1 DELETE FROM t WHERE k = 1 AND c < 0 APPLY BATCH
SELECT * FROM t

# Mistakes
;
SELEC * FROM t
SELECT FROM t
SELECT * FROM
SELECT * t
SELECT *, k FROM t
SELECT k, FROM t
SELECT * FROM t WHERE
SELECT * FROM t WHERE k
SELECT * FROM t WHERE k == 1
SELECT * FROM t WHERE k <> 1
SELECT * FROM t WHERE k = 1 OR k = 2
SELECT * FROM t WHERE 1 = k
SELECT * FROM t WHERE k = c
SELECT * FROM t WHERE k = "1"
SELECT * FROM t WHERE k = '1'
SELECT * FROM t WHERE k = 1 AND c BETWEEN 1 AND 2
SELECT * FROM t WHERE k NOT IN (1)
SELECT * FROM t WHERE k IN 1
SELECT * FROM t WHERE k IN (1,)
SELECT * FROM t WHERE k = null
SELECT * FROM t WHERE k = 1 AND c > null ==> null as a bound
SELECT * FROM t WHERE k = ?
SELECT * FROM t WHERE k = 1 AND k = 1
SELECT * FROM t WHERE k > 1
SELECT * FROM t WHERE c = 1
SELECT * FROM t WHERE k = 1 AND v = 1
SELECT * FROM t WHERE (k, c) = (1, 1)
SELECT * FROM t WHERE k = 1 AND (c, c) = (1, 1)
SELECT * FROM t WHERE k = 1 AND (c) > (1, 2)
SELECT * FROM t WHERE k = 1 AND (c) > 1
SELECT * FROM t WHERE (k = 1 AND c = 1)
SELECT * FROM t WHERE k = 1 ORDER BY k
SELECT * FROM t WHERE k = 1 ORDER BY v
SELECT * FROM t WHERE k = 1 ORDER BY x
SELECT * FROM t WHERE k = 1 ORDER BY c ASC, c DESC
SELECT * FROM t ORDER BY c
SELECT * FROM t LIMIT 0
SELECT * FROM t LIMIT 2147483648
SELECT * FROM t LIMIT '1'
SELECT * FROM t LIMIT 1 OFFSET 1
SELECT * FROM t; SELECT * FROM t
SELECT x FROM t
SELECT "K" FROM t
SELECT * FROM missing
SELECT * FROM a.b.c
SELECT * FROM t JOIN users
SELECT * FROM t WHERE w = 'open
SELECT * FROM t /* open
SELECT * FROM t WHERE k = #
INSERT INTO t VALUES (1, 2, 3, 'x')
INSERT INTO t (k, c) VALUES (1)
INSERT INTO t (k, c) VALUES (1, 2), (3, 4)
INSERT INTO t (k, v) VALUES (1, 2)
INSERT INTO t (k, c, c) VALUES (1, 2, 2)
INSERT INTO t (k, c, x) VALUES (1, 2, 2)
INSERT INTO t (k, c) VALUES (1, null)
INSERT INTO t (k, c, w) VALUES (1, 2, "x")
INSERT INTO t (k, c) VALUES (1, 2) IF EXISTS
INSERT INTO t () VALUES ()
UPDATE t SET v = 1
UPDATE t SET v = 1 WHERE k = 1
UPDATE t SET c = 1 WHERE k = 1 AND c = 1
UPDATE t SET v = 1, v = 2 WHERE k = 1 AND c = 1
UPDATE t SET v = w WHERE k = 1 AND c = 1
UPDATE t SET v = 1 WHERE k = 1 AND c = 1 IF NOT EXISTS
UPDATE t SET v = 1 WHERE k = 1 AND c = 1 IF EXISTS AND v = 1
UPDATE t SET v = 1 WHERE k = 1 AND c = 1 IF k = 1
UPDATE t SET v = 1 WHERE k = 1 AND c = 1 IF v < null ==> null after
UPDATE t SET v = 1 WHERE k = 1 AND c = 1 IF v IN ()
DELETE FROM t
DELETE * FROM t WHERE k = 1
DELETE v FROM t WHERE k = 1
DELETE v, v FROM t WHERE k = 9 AND c = 1
DELETE FROM t WHERE k = 1 IF EXISTS
BEGIN BATCH SELECT * FROM t APPLY BATCH
BEGIN BATCH INSERT INTO t (k, c) VALUES (1, 2)
BEGIN BATCH INSERT INTO t (k, c) VALUES (1, 2) IF NOT EXISTS INSERT INTO t (k, c) VALUES (2, 2) APPLY BATCH
CREATE TABLE bad (k int)
CREATE TABLE bad (k int PRIMARY KEY, c int PRIMARY KEY)
CREATE TABLE bad (k int PRIMARY KEY, k text)
CREATE TABLE bad (k int, PRIMARY KEY (x))
CREATE TABLE bad (k int, PRIMARY KEY (k, k))
CREATE TABLE bad (k PRIMARY KEY)
CREATE TABLE bad (k varchar(10) PRIMARY KEY)
CREATE TABLE bad (k int NOT NULL PRIMARY KEY)
CREATE TABLE bad (k int, c int, PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (c)
CREATE TABLE bad (k int, c int, PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (k DESC)
CREATE TABLE bad (k int PRIMARY KEY) WITH comment = 'a' AND comment = 'b'
CREATE TABLE bad (k int PRIMARY KEY) WITH unknown = 1
CREATE TABLE missing.bad (k int PRIMARY KEY)
CREATE KEYSPACE bad
ALTER TABLE missing ADD v int
ALTER TABLE IF EXISTS missing ADD v int
ALTER TABLE t ADD x int, y int
DROP TABLE missing
DROP TABLE IF EXISTS missing
DROP KEYSPACE missing
DROP KEYSPACE IF EXISTS missing
SELECT * FROM t

# Reserved words, and keywords that can name a column
SELECT k AS add FROM t WHERE k = 0
SELECT k AS allow FROM t WHERE k = 0
SELECT k AS alter FROM t WHERE k = 0
SELECT k AS and FROM t WHERE k = 0
SELECT k AS apply FROM t WHERE k = 0
SELECT k AS asc FROM t WHERE k = 0
SELECT k AS authorize FROM t WHERE k = 0
SELECT k AS batch FROM t WHERE k = 0
SELECT k AS begin FROM t WHERE k = 0
SELECT k AS by FROM t WHERE k = 0
SELECT k AS columnfamily FROM t WHERE k = 0
SELECT k AS create FROM t WHERE k = 0
SELECT k AS delete FROM t WHERE k = 0
SELECT k AS desc FROM t WHERE k = 0
SELECT k AS describe FROM t WHERE k = 0
SELECT k AS drop FROM t WHERE k = 0
SELECT k AS entries FROM t WHERE k = 0
SELECT k AS execute FROM t WHERE k = 0
SELECT k AS from FROM t WHERE k = 0
SELECT k AS full FROM t WHERE k = 0
SELECT k AS grant FROM t WHERE k = 0
SELECT k AS if FROM t WHERE k = 0
SELECT k AS in FROM t WHERE k = 0
SELECT k AS index FROM t WHERE k = 0
SELECT k AS infinity FROM t WHERE k = 0
SELECT k AS insert FROM t WHERE k = 0
SELECT k AS into FROM t WHERE k = 0
SELECT k AS is FROM t WHERE k = 0
SELECT k AS keyspace FROM t WHERE k = 0
SELECT k AS limit FROM t WHERE k = 0
SELECT k AS materialized FROM t WHERE k = 0
SELECT k AS modify FROM t WHERE k = 0
SELECT k AS nan FROM t WHERE k = 0
SELECT k AS norecursive FROM t WHERE k = 0
SELECT k AS not FROM t WHERE k = 0
SELECT k AS null FROM t WHERE k = 0
SELECT k AS of FROM t WHERE k = 0
SELECT k AS on FROM t WHERE k = 0
SELECT k AS or FROM t WHERE k = 0
SELECT k AS order FROM t WHERE k = 0
SELECT k AS primary FROM t WHERE k = 0
SELECT k AS rename FROM t WHERE k = 0
SELECT k AS revoke FROM t WHERE k = 0
SELECT k AS schema FROM t WHERE k = 0
SELECT k AS select FROM t WHERE k = 0
SELECT k AS set FROM t WHERE k = 0
SELECT k AS table FROM t WHERE k = 0
SELECT k AS to FROM t WHERE k = 0
SELECT k AS token FROM t WHERE k = 0
SELECT k AS true FROM t WHERE k = 0
SELECT k AS truncate FROM t WHERE k = 0
SELECT k AS unlogged FROM t WHERE k = 0
SELECT k AS update FROM t WHERE k = 0
SELECT k AS use FROM t WHERE k = 0
SELECT k AS using FROM t WHERE k = 0
SELECT k AS view FROM t WHERE k = 0
SELECT k AS where FROM t WHERE k = 0
SELECT k AS with FROM t WHERE k = 0
CREATE TABLE words (k int PRIMARY KEY, "select" int, all int, as int, cast int, count int, date int, default int, distinct int, exists int, filtering int, json int, key int, keys int, language int, like int, list int, login int, map int, options int, partition int, password int, per int, replace int, role int, static int, text int, time int, timestamp int, ttl int, tuple int, type int, unset int, user int, uuid int, values int, vector int, writetime int)
UPDATE words SET "select" = 1, count = 2, json = 3, exists = 4, values = 5 WHERE k = 1 IF exists = null
SELECT * FROM words
SELECT count, ttl, writetime, cast, "select" FROM words
SELECT json FROM words
SELECT distinct, as FROM words
SELECT json AS as FROM words

# Literals. The test reads each column of table l back after it has been set.
CREATE TABLE l (k int PRIMARY KEY, a ascii, b blob, bi bigint, bo boolean, d double, da date, f float, i int, s smallint, t text, ts timestamp, tu timeuuid, u uuid)
UPDATE l SET a = 'é' WHERE k = 1
UPDATE l SET a = '' WHERE k = 1
UPDATE l SET a = 1 WHERE k = 1
UPDATE l SET b = 0x WHERE k = 1
UPDATE l SET b = 0XaB WHERE k = 1
UPDATE l SET b = 0xabc WHERE k = 1
UPDATE l SET b = '0xab' WHERE k = 1
UPDATE l SET b = 1 WHERE k = 1
UPDATE l SET bi = -9223372036854775808 WHERE k = 1
UPDATE l SET bi = 9223372036854775808 WHERE k = 1
UPDATE l SET bi = 007 WHERE k = 1
UPDATE l SET bi = -0 WHERE k = 1
UPDATE l SET bi = +1 WHERE k = 1
UPDATE l SET bi = 1.0 WHERE k = 1
UPDATE l SET bi = 1e3 WHERE k = 1
UPDATE l SET bi = '1' WHERE k = 1
UPDATE l SET bi = 0x01 WHERE k = 1
UPDATE l SET bo = TRUE WHERE k = 1
UPDATE l SET bo = False WHERE k = 1
UPDATE l SET bo = 'true' WHERE k = 1
UPDATE l SET bo = 1 WHERE k = 1
UPDATE l SET d = 1 WHERE k = 1
UPDATE l SET d = -0 WHERE k = 1
UPDATE l SET d = 1. WHERE k = 1
UPDATE l SET d = .5 WHERE k = 1
UPDATE l SET d = 1e3 WHERE k = 1
UPDATE l SET d = 1.5E-3 WHERE k = 1
UPDATE l SET d = 1e999 WHERE k = 1 ==> range of double
UPDATE l SET d = NaN WHERE k = 1
UPDATE l SET d = -nan WHERE k = 1
UPDATE l SET d = infinity WHERE k = 1
UPDATE l SET d = -Infinity WHERE k = 1
UPDATE l SET d = - Infinity WHERE k = 1 ==> arithmetic
UPDATE l SET d = '1.0' WHERE k = 1
UPDATE l SET d = 12345678901234567890123 WHERE k = 1
UPDATE l SET f = 0.1 WHERE k = 1
UPDATE l SET f = 16777217 WHERE k = 1
UPDATE l SET f = 1e39 WHERE k = 1
UPDATE l SET f = 1e-50 WHERE k = 1
UPDATE l SET i = 2147483647 WHERE k = 1
UPDATE l SET i = 2147483648 WHERE k = 1
UPDATE l SET i = '' WHERE k = 1
UPDATE l SET i = true WHERE k = 1
UPDATE l SET s = -32768 WHERE k = 1
UPDATE l SET s = 32768 WHERE k = 1
UPDATE l SET t = 'é€📦' WHERE k = 1
UPDATE l SET t = $$$$ WHERE k = 1
UPDATE l SET t = 1 WHERE k = 1
UPDATE l SET t = 0xab WHERE k = 1
UPDATE l SET t = 5b6962dd-3f90-4c93-8f61-eabfa4a803e2 WHERE k = 1
UPDATE l SET da = '1970-01-01' WHERE k = 1
UPDATE l SET da = '0001-01-01' WHERE k = 1
UPDATE l SET da = '2024-02-29' WHERE k = 1
UPDATE l SET da = '2023-02-29' WHERE k = 1
UPDATE l SET da = '2023-02-32' WHERE k = 1
UPDATE l SET da = '2024-2-9' WHERE k = 1
UPDATE l SET da = '2024-01-01 10:00' WHERE k = 1
UPDATE l SET da = 0 WHERE k = 1
UPDATE l SET da = 2147483648 WHERE k = 1
UPDATE l SET da = 4294967295 WHERE k = 1
UPDATE l SET da = 4294967296 WHERE k = 1
UPDATE l SET da = -1 WHERE k = 1
UPDATE l SET da = '2147483650' WHERE k = 1
UPDATE l SET da = '+12024-01-01' WHERE k = 1
UPDATE l SET da = '-0001-01-01' WHERE k = 1
UPDATE l SET da = 'today' WHERE k = 1
UPDATE l SET ts = 0 WHERE k = 1
UPDATE l SET ts = -1 WHERE k = 1
UPDATE l SET ts = 1700000000000 WHERE k = 1
UPDATE l SET ts = '1700000000000' WHERE k = 1
UPDATE l SET ts = 1.5 WHERE k = 1
UPDATE l SET ts = '2024-03-01' WHERE k = 1
UPDATE l SET ts = '2024-3-1' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01Z' WHERE k = 1
UPDATE l SET ts = '2024-03-01+0200' WHERE k = 1
UPDATE l SET ts = '2024-03-01 +0200' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15' WHERE k = 1
UPDATE l SET ts = '2024-03-01 9:05' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01 10' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01T10:15Z' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30.' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01 10:15:30.1' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30.12' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30.123' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30.123456' WHERE k = 1
UPDATE l SET ts = '2024-03-01T10:15:30.123456789Z' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30.123000+0000' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30+02' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30-0230' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30+02:30' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30 +0200' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30 UTC' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30GMT' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01 10:15:30 Z' WHERE k = 1
UPDATE l SET ts = '2024-03-01 10:15:30 PST' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01 10:15:30 Europe/London' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01t10:15:30z' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '1969-12-31 23:59:59.9995' WHERE k = 1
UPDATE l SET ts = '1500-01-01' WHERE k = 1
UPDATE l SET ts = '0000-01-01' WHERE k = 1
UPDATE l SET ts = '2023-02-29' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2023-02-32' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-13-01' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01 24:00' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01 25:00' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-03-01 10:15:60' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024/03/01' WHERE k = 1 ==> timestamp
UPDATE l SET ts = '24-03-01' WHERE k = 1 ==> timestamp
UPDATE l SET ts = 'yesterday' WHERE k = 1 ==> timestamp
UPDATE l SET tu = 50554d6e-29bb-11e5-b345-feff819cdc9f WHERE k = 1
UPDATE l SET tu = 5b6962dd-3f90-4c93-8f61-eabfa4a803e2 WHERE k = 1
UPDATE l SET tu = '50554d6e-29bb-11e5-b345-feff819cdc9f' WHERE k = 1
UPDATE l SET u = 50554d6e-29bb-11e5-b345-feff819cdc9f WHERE k = 1
UPDATE l SET u = '5b6962dd-3f90-4c93-8f61-eabfa4a803e2' WHERE k = 1
UPDATE l SET u = 5b6962dd-3f90-4c93-8f61 WHERE k = 1

# Refusals
INSERT INTO t (k, c) VALUES (1, 2) USING TTL 60 ==> USING TTL
INSERT INTO t (k, c) VALUES (1, 2) IF NOT EXISTS USING TTL 60 ==> USING TTL
UPDATE t USING TIMESTAMP 5 SET v = 1 WHERE k = 1 AND c = 1 ==> USING TIMESTAMP
DELETE FROM t USING TIMESTAMP 5 WHERE k = 1 ==> USING TIMESTAMP
BEGIN BATCH USING TIMESTAMP 5 DELETE FROM t WHERE k = 1 APPLY BATCH ==> USING TIMESTAMP
BEGIN COUNTER BATCH UPDATE t SET v = v + 1 WHERE k = 1 AND c = 1 APPLY BATCH ==> counter
BEGIN BATCH INSERT INTO t (k, c) VALUES (1, 2) INSERT INTO t (k, c) VALUES (2, 2) APPLY BATCH ==> logged batch
BEGIN BATCH INSERT INTO t (k, c) VALUES (1, 2) INSERT INTO l (k) VALUES (1) APPLY BATCH ==> logged batch
BEGIN BATCH DELETE FROM t WHERE k = 1 INSERT INTO t (k, c) VALUES (1, 2) APPLY BATCH ==> deletes a range
INSERT INTO users (id) VALUES (uuid()) ==> uuid()
UPDATE l SET ts = toTimestamp(now()) WHERE k = 1 ==> totimestamp()
UPDATE l SET ts = system.currentTimestamp() WHERE k = 1 ==> currenttimestamp()
UPDATE l SET ts = 'now' WHERE k = 1 ==> 'now'
UPDATE l SET ts = '' WHERE k = 1 ==> timestamp ''
UPDATE l SET ts = 9223372036854775807 WHERE k = 1 ==> timestamp
UPDATE l SET ts = '2024-01-01' + 1d WHERE k = 1 ==> arithmetic
UPDATE l SET i = 1h30m WHERE k = 1 ==> duration
UPDATE l SET i = (int) 1 WHERE k = 1 ==> type casts
UPDATE t SET v = v + 1 WHERE k = 1 AND c = 1 ==> counters
UPDATE t SET v = v-1 WHERE k = 1 AND c = 1 ==> counters
UPDATE t SET v += 1 WHERE k = 1 AND c = 1 ==> counters
UPDATE t SET v = [1] WHERE k = 1 AND c = 1 ==> collections
UPDATE t SET v = {'a': 1} WHERE k = 1 AND c = 1 ==> collections
UPDATE t SET v['a'] = 1 WHERE k = 1 AND c = 1 ==> collections
UPDATE t SET v.field = 1 WHERE k = 1 AND c = 1 ==> user-defined types
INSERT INTO t JSON '{"k": 1, "c": 2}' ==> INSERT JSON
SELECT JSON * FROM t ==> SELECT JSON
SELECT DISTINCT k FROM t ==> SELECT DISTINCT
SELECT COUNT(*) FROM t ==> COUNT(*) without a partition key
SELECT k, COUNT(*) FROM t WHERE k = 1 ==> COUNT(*) beside
SELECT count(v) FROM t WHERE k = 1 ==> count()
SELECT max(v) FROM t WHERE k = 1 ==> max()
SELECT writetime(v), ttl(v) FROM t ==> writetime()
SELECT CAST(v AS text) FROM t ==> cast()
SELECT v * 2 FROM t ==> arithmetic
SELECT 1 FROM t ==> expression
SELECT * FROM t WHERE token(k) > 0 ==> token()
SELECT * FROM scans WHERE depot = 'LDS' AND day = '2027-01-08' AND at = 0 AND id > minTimeuuid('2027-01-01') ==> mintimeuuid()
SELECT * FROM t WHERE v = 1 ALLOW FILTERING ==> ALLOW FILTERING
SELECT * FROM t WHERE w LIKE 'a%' ==> LIKE
SELECT * FROM t WHERE w CONTAINS 'a' ==> CONTAINS
SELECT * FROM t WHERE w IS NOT NULL ==> IS NOT
SELECT * FROM t GROUP BY k ==> GROUP BY
SELECT * FROM t PER PARTITION LIMIT 1 ==> PER PARTITION LIMIT
SELECT * FROM t ORDER BY v ANN OF [1.0] LIMIT 1 ==> ANN OF
TRUNCATE t ==> TRUNCATE
DESCRIBE TABLES ==> DESCRIBE
GRANT SELECT ON t TO reader ==> GRANT
LIST ROLES ==> LIST
CREATE INDEX ON t (v) ==> CREATE INDEX
CREATE CUSTOM INDEX ON t (v) USING 'sai' ==> CREATE CUSTOM INDEX
CREATE TYPE address (street text) ==> CREATE TYPE
CREATE ROLE reader ==> CREATE ROLE
CREATE MATERIALIZED VIEW m AS SELECT * FROM t ==> CREATE MATERIALIZED VIEW
CREATE TABLE bad (k int PRIMARY KEY, v counter) ==> counter
CREATE TABLE bad (k int PRIMARY KEY, v set<text>) ==> set
CREATE TABLE bad (k int PRIMARY KEY, v map<text, int>) ==> map
CREATE TABLE bad (k int PRIMARY KEY, v decimal) ==> decimal
CREATE TABLE bad (k int, c int, v int STATIC, PRIMARY KEY (k, c)) ==> static
CREATE TABLE bad (k int PRIMARY KEY) WITH COMPACT STORAGE ==> COMPACT STORAGE
ALTER TABLE t DROP v ==> ALTER TABLE DROP
ALTER TABLE t RENAME c TO d ==> ALTER TABLE RENAME
SELECT * FROM t
DROP KEYSPACE app
