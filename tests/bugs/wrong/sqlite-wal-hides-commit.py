"""SQLite in WAL mode keeps its index in a shared mapping that it never syncs. When a node crashes, its last stores to that are lost, and programs on other nodes
no longer see a transaction that it had committed. Right: as when a process dies on one machine, they see it."""
from tools import *
import sqlite3
WRITER = f"""import os, sqlite3
writer = sqlite3.connect("{M[0]}/jobs.db", isolation_level=None); writer.execute("pragma synchronous = full")
while os.read(0, 1): writer.execute("insert into done values (1)"), os.write(1, b".")"""
def main():
    reader = sqlite3.connect(M[1] + "/jobs.db", isolation_level=None); reader.execute("pragma journal_mode = wal"), reader.execute("create table done (frame)")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    count = lambda: reader.execute("select count(*) from done").fetchall()[0][0]
    for done in range(10):
        assert count() == done
        writer.stdin.write(b"."); assert writer.stdout.read(1)
    os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("member removed", "master"))
    print(f"another node sees {(seen := count())} of 10 commits")
    return seen < 10
run(main)
