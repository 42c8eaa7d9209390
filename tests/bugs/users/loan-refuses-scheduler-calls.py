# needs: kind=busy cores=4 seconds=6
"""A starved program sets the scheduling policy that it already has. That gives EPERM while the node is lending it a processor. Right: as with no mount, it succeeds."""
from tools import *
CORE = max(os.sched_getaffinity(0))
def main():
    save(M[1] + "/texture", bytes(4096)); end = time.time() + 8
    def busy():
        os.sched_setaffinity(0, [CORE])
        while True: pass
    def starved():
        file = os.open(M[0] + "/texture", os.O_RDONLY); os.sched_setaffinity(0, [CORE])
        while time.time() < end:
            if attempt(os.sched_setscheduler, 0, os.SCHED_IDLE, os.sched_param(0)) == "EPERM": return 1
            os.pread(file, 1, 0), os.stat(M[0] + "/texture")
    def writer():
        while True: save(M[1] + "/texture", b"x"), time.sleep(0.01)
    others = [fork(writer)] + [fork(busy, 54321) for _ in range(4)]
    code = wait(fork(starved, 54321)); signal_all(others, signal.SIGKILL); print("sched_setscheduler gave EPERM:", code == 1)
    assert code in (0, 1)
    return code
run(main)
