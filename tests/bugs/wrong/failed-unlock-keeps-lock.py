# needs: kind=busy cores=4 seconds=3
"""A program locks a log's first bytes with `lockf`, appends while another node does too, seeks back to the start, and unlocks.
The unlock gives ENOLCK and frees nothing, so other nodes wait until the file is closed. Right: the unlock frees the lock."""
from tools import *
def main():
    log, rival = [os.open(top + "/log", os.O_CREAT | os.O_RDWR | os.O_APPEND) for top in M[:2]]
    def append():
        while True: os.write(rival, b"there\n")
    fork(append)
    for _ in range(1000):
        fcntl.lockf(log, fcntl.LOCK_EX, 10), os.write(log, b"here\n"), os.lseek(log, 0, os.SEEK_SET)
        if error := attempt(os.lockf, log, os.F_ULOCK, 10): break
    taken = attempt(fcntl.lockf, rival, fcntl.LOCK_EX | fcntl.LOCK_NB, 10)
    print("the last unlock gave", error, "and then the other node's lock gave", taken)
    assert taken in (None, "EAGAIN") and error in (None, "ENOLCK")
    return bool(taken or error)
run(main)
