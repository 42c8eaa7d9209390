# needs: kind=waits cores=2 seconds=20
"""SQLite in WAL mode keeps its index in a shared mapping that it never syncs. When a node crashes, its last stores to that are lost, and programs on other nodes
no longer see a transaction that it had committed. Right: a second node is refused while the first has the database open, and its log says why, once. It sees every
commit after the first has crashed, and once it has closed the database a third node can use that."""
from tools import *
import sqlite3
WRITER = f"""import os, sqlite3
writer = sqlite3.connect("{M[0]}/jobs.db", isolation_level=None)
writer.executescript("pragma journal_mode = wal; pragma synchronous = full; create table if not exists done (frame)")
while os.read(0, 1): writer.execute("insert into done values (1)"), os.write(1, b".")"""
def count(reader):
    try: return reader.execute("select count(*) from done").fetchall()[0][0]
    except sqlite3.OperationalError as error: return str(error)
def main():
    def commit(writer): writer.stdin.write(b"."); assert writer.stdout.read(1); return writer
    connect = lambda node: sqlite3.connect(M[node] + "/jobs.db", isolation_level=None)
    writers = [commit(subprocess.Popen([sys.executable, "-c", WRITER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)) for _ in range(2)]
    reader, began = connect(1), time.time()
    print(f"a second node got {(first := count(reader))!r} after {time.time() - began:.0f} s")
    for done in range(2, 10):
        assert isinstance(first, str) or count(reader) == done
        commit(writers[done % 2])
    os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("member removed", "master"))
    print(f"another node sees {(seen := count(reader))} of 10 commits")
    if seen != 10: return True
    [line] = logged("SQLite's WAL mode"); assert isinstance(first, str) and line.startswith("node-1") and "jobs.db-shm" in line
    reader.close(); assert count(connect(2)) == 10
run(main)
