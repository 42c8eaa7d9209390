# needs: kind=busy cores=4 seconds=2
"""A program locks a whole log, appends while another node does too, and unlocks what lies after its record with `lockf(F_ULOCK, 0)`.
Its position is wrong, so the unlock gives ENOLCK and frees nothing. Right: it frees those bytes."""
from tools import *
def main():
    log, rival = [os.open(top + "/log", os.O_CREAT | os.O_RDWR | os.O_APPEND) for top in M[:2]]
    def append():
        while True: os.write(rival, b"there\n")
    fork(append)
    for _ in range(1000):
        fcntl.lockf(log, fcntl.LOCK_EX), os.write(log, b"here\n")
        if error := attempt(os.lockf, log, os.F_ULOCK, 0): assert error == "ENOLCK"; return True
del M[2:]
run(main)
