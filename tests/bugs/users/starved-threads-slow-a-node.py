# needs: kind=busy cores=4 seconds=5
"""A user's programs of the lowest priority make names in a shared directory, from a core that the same user keeps busy. Each holds the directory's lock
in the kernel while it waits for that core, so root's call there, from a core of its own, waits for seconds. Right: only that user is slow,
as with the argument `control`, where the programs have the usual priority. Root's calls in another directory show that the machine itself did not pause."""
from watch import *
USER, CORE, LONG = 54321, [max(os.sched_getaffinity(0))], 2
OTHER_CORES = os.sched_getaffinity(0) - set(CORE) or CORE
longest = Figures(2)
def make_names(directory):
    name = f"{M[0]}/{directory}/{os.getpid()}"; attempt(os.mkdir, name), attempt(os.rmdir, name)
def starved():
    os.sched_setaffinity(0, CORE)
    # The argument `control` keeps the usual priority, to check the script itself. No gain was measured. It is off because the bug cannot
    # then show. Give it if a failure looks like the script's own fault. journal/bugs/starved-threads-slow-a-node.md covers the bug.
    if "control" not in sys.argv: os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True: make_names(0)
def victim(directory):
    while True:
        began = time.monotonic(); make_names(directory); longest[directory] = max(longest[directory], time.monotonic() - began); time.sleep(0.02)
def main():
    os.mkdir(M[0] + "/0"), os.mkdir(M[0] + "/1")
    others = [fork(lambda: victim(0)), fork(lambda: victim(1))] + [fork(starved, USER) for _ in range(40)]
    others += [fork(lambda: spin(CORE), USER) for _ in range(8)]
    is_slow = lambda: longest[0] > longest[1] + LONG
    within(15, is_slow); signal_all(others[2:], signal.SIGKILL); time.sleep(0.5)
    print(f"root waited up to {longest[0]:.2f} s in the shared directory, and {longest[1]:.2f} s in another")
    return is_slow()
os.sched_setaffinity(0, OTHER_CORES)
run(main)
