# needs: kind=waits cores=2 seconds=10
"""A workstation publishes an HDF5 file and an SQLite database, and the farm reads them with the real programs. HDF5 takes a shared `flock`. SQLite first opens for writing, and then takes shared record locks.

Right: both read them, beside another reader. Neither reads while the workstation has its exclusive lock, and a reader keeps that lock out (P30).

Cause: a first form of the rule of one writing side refused the farm every lock."""
from smb_client import *
import sqlite3

PENDING_BYTE = 1 << 30                                           # SQLite locks 512 bytes from here


def main():
    start_samba(), write(HERE + "/depths", b"7 8 9"), sh("sqlite3", HERE + "/shots.db", "CREATE TABLE shots (name); INSERT INTO shots VALUES ('opening')", check=True)
    sh("h5import", HERE + "/depths", "-d", "3", "-p", "depths", "-t", "TEXTIN", "-s", "32", "-o", HERE + "/cache.h5", check=True)
    assert "NT_STATUS" not in smbclient(f"put {HERE}/shots.db shots.db; put {HERE}/cache.h5 cache.h5", "by-smb")
    database, cache = M[1] + "/by-smb/shots.db", M[1] + "/by-smb/cache.h5"
    def farm_reads(): return [b"7, 8, 9" in sh("h5dump", cache).stdout, sh("sqlite3", database, "SELECT * FROM shots").stdout == b"opening\n"]
    if farm_reads() != [True, True]: return True
    assert b"readonly database" in sh("sqlite3", database, "DELETE FROM shots").stderr
    assert sh("sqlite3", HERE + "/shots.db", "PRAGMA journal_mode=WAL").stdout == b"wal\n" and "NT_STATUS" not in smbclient(f"put {HERE}/shots.db wal.db", "by-smb")
    assert sh("sqlite3", f"file:{M[1]}/by-smb/wal.db?immutable=1", "SELECT * FROM shots").stdout == b"opening\n"

    desk = Station("by-smb"); files = desk.open("cache.h5", READ | WRITE), desk.open("shots.db", READ | WRITE)
    def desk_locks(mode): return [desk.lock(files[0], mode, 2**63) == 0, desk.lock(files[1], mode, 512, PENDING_BYTE) == 0]
    assert desk_locks(SHARED) == farm_reads() == desk_locks(UNLOCK) == [True, True]
    assert desk_locks(EXCLUSIVE) == [True, True] and farm_reads() == [False, False] and desk_locks(UNLOCK) == farm_reads() == [True, True]
    reader = sqlite3.connect(database); reader.execute("BEGIN"), reader.execute("SELECT * FROM shots").fetchall()
    assert desk.lock(files[1], EXCLUSIVE, 512, PENDING_BYTE) != 0
    reader.close(); assert desk.lock(files[1], EXCLUSIVE, 512, PENDING_BYTE) == 0


del M[2:]
run_gateway(main)
