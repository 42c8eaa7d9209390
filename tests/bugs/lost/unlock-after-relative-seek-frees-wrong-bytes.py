# needs: kind=busy cores=4 seconds=3
"""A program locks a whole log, appends a record while another node appends too, steps back over it and the newline before it with a relative seek, and unlocks those bytes.
The position is too low, so the unlock succeeds but frees an earlier record, and the other node is granted a lock on that. Right: the unlock frees only what was meant, or fails."""
from tools import *
def main():
    log, rival = [os.open(top + "/log", os.O_CREAT | os.O_RDWR | os.O_APPEND) for top in M[:2]]
    reader = os.open(M[0] + "/log", os.O_RDONLY); os.write(log, b"heading\n")
    def append():
        while True: os.write(rival, b"a longer record from there\n")
    fork(append)
    twice = 0
    for number in range(200):
        record, start = b"here %06d\n" % number, os.fstat(log).st_size
        fcntl.lockf(log, fcntl.LOCK_EX), os.write(log, record), os.lseek(log, -len(record) - 1, os.SEEK_CUR)
        assert attempt(os.lockf, log, os.F_ULOCK, len(record) + 1) in (None, "ENOLCK")
        meant = start + os.pread(reader, 1 << 20, start).index(record) - 1
        twice += any(attempt(fcntl.lockf, rival, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, at) is None for at in range(max(start - 1, meant - 1000), meant, 9))
        fcntl.lockf(rival, fcntl.LOCK_UN), fcntl.lockf(log, fcntl.LOCK_UN)
    print(f"in {twice} of 200 rounds, both nodes held bytes before the record")
    return twice > 0
del M[2:]
run(main)
