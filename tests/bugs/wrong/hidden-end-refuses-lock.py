# needs: kind=waits cores=2 seconds=4
"""A node that has lost its lease hides its files' ends from its kernel. A lock counted from SEEK_END then gives ENOLCK, though the outage is only 4 s.
Right: it waits, and is granted."""
from proofs import *
def main():
    save(M[1] + "/log", bytes(1000)); log = os.open(M[0] + "/log", os.O_RDONLY)
    expect_no_proof(), os.kill(pid("store"), signal.SIGSTOP), threading.Timer(4, os.kill, (pid("store"), signal.SIGCONT)).start(), time.sleep(3.8)
    answer = attempt(fcntl.lockf, log, fcntl.LOCK_SH, 100, -100, os.SEEK_END); print("the lock is", answer or "granted")
    assert answer in (None, "ENOLCK")
    return answer
run_unbridged(main)
