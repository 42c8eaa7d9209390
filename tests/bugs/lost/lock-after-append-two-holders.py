# needs: kind=waits cores=2 seconds=4
"""A program appends a record, and locks it with `lockf`, which counts from the file position. Another node has appended before it, so that
position is wrong, and another node gets a write lock on the same record. Right: one holder at a time."""
from tools import *
def main():
    here, there = (os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2])
    os.write(here, bytes(100)), os.write(there, bytes(1000)), os.write(here, bytes(100))
    first = attempt(fcntl.lockf, here, fcntl.LOCK_EX | fcntl.LOCK_NB, 100, -100, os.SEEK_CUR)
    second = attempt(fcntl.lockf, there, fcntl.LOCK_EX | fcntl.LOCK_NB, 100, 1100)
    print(f"the lock from the position is {first or 'granted'}, and another node's on that record is {second or 'granted'}")
    return not first and not second
run(main)
