# node1 is the primary. It commits after node2 or node3 has flushed. node4 is asynchronous and feeds node5 and node6.
BINARY_DIRECTORY=$WORK_DIRECTORY/postgresql/bin
# PostgreSQL refuses to run as root.
AS_OWNER=()
((EUID != 0)) || AS_OWNER=(setpriv --reuid=nobody --regid=nogroup --clear-groups env "HOME=$DATA_DIRECTORY")
export PGSSLMODE=disable
[[ $TLS == off ]] || export PGSSLMODE=verify-full PGSSLROOTCERT=$DATA_DIRECTORY/tls.crt

write_configuration() {
  local index=$1
  cat >>"node$index/postgresql.conf" <<CONFIGURATION
listen_addresses = '127.0.1.$index'
port = 26432
unix_socket_directories = ''
max_connections = 1100
shared_buffers = 3GB
wal_buffers = 64MB
wal_compression = lz4
max_wal_size = 1536MB
min_wal_size = 1536MB
wal_keep_size = 1GB
checkpoint_timeout = 30min
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (node2, node3, node5, node6)'
ssl = $TLS
ssl_cert_file = '$DATA_DIRECTORY/tls.crt'
ssl_key_file = '$DATA_DIRECTORY/tls.key'
primary_conninfo = 'host=127.0.1.$((index <= 4 ? 1 : 4)) port=26432 user=peers application_name=node$index sslmode=$PGSSLMODE gssencmode=disable'
wal_retrieve_retry_interval = 50ms
CONFIGURATION
  printf 'host %s peers 127.0.0.0/8 trust\n' all replication >"node$index/pg_hba.conf"
}

# run_query INDEX QUERY
run_query() { "$BINARY_DIRECTORY/psql" -XAtq -h "127.0.1.$1" -p 26432 -U peers -d postgres -c "$2"; }

# has_standbys INDEX STANDBY_COUNT
has_standbys() {
  [[ $(run_query "$1" "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'" 2>/dev/null) == "$2" ]]
}

start_nodes() {
  local index
  [[ $TLS == off ]] || create_certificate
  ((EUID != 0)) || chown --recursive nobody .
  "${AS_OWNER[@]}" "$BINARY_DIRECTORY/initdb" -D node1 -U peers -A trust --locale=C -E UTF8 >initdb.log
  for index in {2..6}; do
    cp -a node1 "node$index"
    touch "node$index/standby.signal"
  done
  for index in {1..6}; do
    write_configuration "$index"
    # SCHED_BATCH reduces context switches.
    chrt --batch 0 "${AS_OWNER[@]}" "$BINARY_DIRECTORY/postgres" -D "node$index" >"node$index.log" 2>&1 </dev/null &
    echo $! >"node$index.pid"
    disown
  done
  wait_until 60 has_standbys 1 3
  wait_until 60 has_standbys 4 2
}

start_servers() { start_nodes; }
stop_servers() { signal_servers QUIT; }

# Each request in flight needs a connection. The write rate is highest at about 256 of them.
run_workloads() {
  run_driver write 256 5 8
  run_driver read 64 4 4
  run_driver bulk 32 2 5
}
