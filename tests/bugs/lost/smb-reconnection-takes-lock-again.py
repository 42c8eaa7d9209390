# needs: cores=2 seconds=10
"""A workstation locks a counter by SMB, and reads it. Its connection ends, and a job on the farm gets the lock, adds one, syncs and unlocks.
The script sends what Linux's client does by itself: it connects again, opens the file and takes its lock again. The program is told nothing, and writes its own sum.

Right: whoever has lost a lock is killed or gets an error (P30, P47).

Cause: the lock ends with the connection's process, and to Samba the second one is a new lock.

With CONTROL=1 the connection stays."""
from smb_client import *


def lock_counter():
    desk = Station(); file = desk.open("count", READ | WRITE); until(lambda: desk.lock(file, EXCLUSIVE) == 0)
    return desk, file


def main():
    samba = start_samba(); make("/count", b"0")
    desk, file = lock_counter(); count = int(desk.read(file)); assert not farm_may_lock("/count")
    if not CONTROL: end_sessions(samba), add_one("/count"); desk, file = lock_counter()
    desk.write(file, b"%d" % (count + 1)); assert desk.flush(file) == desk.lock(file, UNLOCK) == 0
    if CONTROL: add_one("/count")
    print("after two additions the counter is", total := int(contents("/count")))
    return total == 1


del M[2:]
run_gateway(main)
