import sys
from cassandra.cluster import Cluster

host, port = sys.argv[1].split(":")  # a cqlAddress from "bin/baton local ps --json"
session = Cluster([host], port=int(port)).connect()
session.execute("CREATE TABLE IF NOT EXISTS visits (parcel text, step int, depot text, PRIMARY KEY (parcel, step))")
insert = session.prepare("INSERT INTO visits (parcel, step, depot) VALUES (?, ?, ?)")
session.execute(insert, ("P1", 1, "Leeds"))
for row in session.execute("SELECT step, depot FROM visits WHERE parcel = 'P1'"):
    print(row.step, row.depot)
