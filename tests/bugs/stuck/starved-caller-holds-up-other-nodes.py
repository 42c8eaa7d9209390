# needs: kind=busy cores=4 seconds=20
"""A program gets no processor in the middle of a `chmod`, on a node whose daemon may not lend it one. A `chown` on another node then waits until it has run.
Right: only the starved program is slow."""
from tools import *
CORE = max(os.sched_getaffinity(0))
def main():
    save(M[1] + "/scene", b"")
    def busy():
        os.sched_setaffinity(0, [CORE])
        while True: pass
    def starved():
        os.sched_setaffinity(0, [CORE]), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True: os.chmod(M[0] + "/scene", 0o644)
    others, end, longest, count = [fork(work) for work in [starved] * 4 + [busy] * 24], time.time() + 10, 0, 0
    while time.time() < end and longest < 1:
        began, count = time.time(), count + 1; attempt(os.chown, M[1] + "/scene", 1000 + count % 2, -1); longest = max(longest, time.time() - began); time.sleep(0.01)
    signal_all(others, signal.SIGKILL); print(f"the longest of {count} changes of owner took {longest:.1f} s")
    return longest >= 1
refuse_loans()
run(main)
