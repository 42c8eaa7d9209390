# needs: kind=busy cores=4 seconds=5
"""A program locks a whole log, appends a record while another node appends too, and unlocks what lies after its record with `lockf(F_ULOCK, 0)`.
The position is too low, so the unlock succeeds and frees the record too, and the other node is granted a lock on it.
Right: the record stays locked, or the unlock fails."""
from tools import *
def main():
    log, rival = [os.open(top + "/log", os.O_CREAT | os.O_RDWR | os.O_APPEND) for top in M[:2]]
    reader = os.open(M[0] + "/log", os.O_RDONLY)
    def append():
        while True: os.write(rival, b"a longer record from there\n")
    appender = fork(append); twice = refused = 0
    for number in range(1000):
        record, start = b"here %06d\n" % number, os.fstat(log).st_size
        fcntl.lockf(log, fcntl.LOCK_EX); os.write(log, record)
        refused += bool(error := attempt(os.lockf, log, os.F_ULOCK, 0)); assert error in (None, "ENOLCK")
        at = start + os.pread(reader, 1 << 20, start).index(record)
        taken = attempt(fcntl.lockf, rival, fcntl.LOCK_EX | fcntl.LOCK_NB, len(record), at); assert taken in (None, "EAGAIN")
        twice += taken is None and error is None
        fcntl.lockf(rival, fcntl.LOCK_UN), fcntl.lockf(log, fcntl.LOCK_UN)
        if twice == 20: break
    os.kill(appender, signal.SIGKILL)
    print(f"of {number + 1} records, {twice} were locked by both nodes; {refused} unlocks were refused")
    return twice > 0
del M[2:]
run(main)
