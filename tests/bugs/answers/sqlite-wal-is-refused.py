# needs: kind=waits cores=2 seconds=15
"""A program has a database open in SQLite's WAL mode, and one on another node is refused. Right: it reads what the first has committed, as on one machine."""
from holders import *
import sqlite3


def count(node):
    try: return sqlite3.connect(M[node] + "/jobs.db").execute("select count(*) from done").fetchone()[0]
    except sqlite3.OperationalError as error: return str(error)


def main():
    def write():
        database = sqlite3.connect(M[0] + "/jobs.db", isolation_level=None)
        database.executescript("pragma journal_mode = wal; create table done (frame); insert into done values (1)"), idle("writer")
    fork(write), marker("writer"); assert count(0) == 1
    print("the second node gets", found := count(1)); assert found == 1 or logged("SQLite's WAL mode", "node-1")
    return found != 1


del M[2:]
run(main, "--size", "1G")
