"""Usage: writer.py HOST PORT NAME. Writes with the driver's default settings; see DriverWriter.java."""
import itertools
import sys
import threading

from cassandra.cluster import Cluster

WORKER_COUNT = 4
INTERVAL_SECONDS = 0.01

host, port, name = sys.argv[1:]
session = Cluster([host], port=int(port)).connect("drivers")
insert = session.prepare("INSERT INTO writes (writer, number) VALUES (?, ?)")
claim = session.prepare("INSERT INTO writes (writer, number) VALUES (?, ?) IF NOT EXISTS")
select = session.prepare("SELECT number FROM writes WHERE writer = ? AND number = ?")
stopping = threading.Event()


def print_line(text: str) -> None:
    sys.stdout.write(text.replace("\n", " ") + "\n")
    sys.stdout.flush()


def write_rows(writer: str) -> None:
    for number in itertools.count():
        if stopping.wait(INTERVAL_SECONDS):
            return
        try:
            if number % 2 == 0:
                session.execute(insert, (writer, number))
            elif not session.execute(claim, (writer, number)).was_applied:
                raise RuntimeError("the conditional write was not applied")
            if number % 8 == 0 and not session.execute(select, (writer, number)).one():
                raise RuntimeError("the row is missing")
            print_line(f"written {writer} {number}")
        except Exception as error:
            print_line(f"failed {writer} {number} {error!r}")


if [column.name for column in session.cluster.metadata.keyspaces["drivers"].tables["writes"].primary_key] != ["writer", "number"]:
    print_line("failed to read the schema")
workers = [threading.Thread(target=write_rows, args=(f"{name}-{index}",)) for index in range(WORKER_COUNT)]
for worker in workers:
    worker.start()
sys.stdin.read()
stopping.set()
for worker in workers:
    worker.join()
session.cluster.shutdown()
