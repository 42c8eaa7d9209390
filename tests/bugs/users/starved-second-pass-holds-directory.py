# needs: kind=busy cores=4 seconds=21
"""A user's renames lose races to another node's, and then get no processor in their second pass, on a node whose daemon may not lend them one. Their directories stay frozen,
so root's calls there, on another node, wait for 3 s. Right: only that user is slow, as with the argument `control`, where the user's calls never start over.
Root's calls in another directory show that the machine itself did not pause."""
from watch import *
USER, FOLDERS, CORE = 54321, 8, [max(os.sched_getaffinity(0))]
longest = Figures(FOLDERS + 1)
exchange = lambda folder: libc.renameat2(-100, f"{folder}/a".encode(), -100, f"{folder}/b".encode(), 2)
def rival(n):
    while True:
        began = time.monotonic(); exchange(f"{M[1]}/{n}"); longest[n] = max(longest[n], time.monotonic() - began); time.sleep(0.001)
def starved(n):
    os.sched_setaffinity(0, CORE), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    # The argument `control` makes calls that never start over, to check the script itself. No gain was measured. It is off because the bug
    # cannot then show. Give it if a failure looks like the script's own fault. journal/bugs/starved-second-pass-holds-directory.md covers the
    # bug.
    while True: attempt(os.stat, f"{M[0]}/{n}/a") if "control" in sys.argv else exchange(f"{M[0]}/{n}")
def main():
    for n in range(FOLDERS + 1): os.mkdir(f"{M[1]}/{n}"), save(f"{M[1]}/{n}/a", b""), save(f"{M[1]}/{n}/b", b"")
    others = [fork(lambda: rival(n)) for n in range(FOLDERS + 1)] + [fork(lambda: starved(n), USER) for n in range(FOLDERS)]
    hogs = [fork(lambda: spin(CORE), USER) for _ in range(30)]
    is_held_up = lambda: max(longest) > longest[FOLDERS] + 2.5
    for _ in range(4):                                           # each burst may catch a thread in its second pass
        signal_all(hogs, signal.SIGSTOP)
        if within(0.7, is_held_up): break
        signal_all(hogs, signal.SIGCONT), time.sleep(3.8)
    signal_all(hogs, signal.SIGKILL), time.sleep(0.5), signal_all(others, signal.SIGKILL)
    print("root's longest calls took", *(f"{it:.2f}" for it in longest), "seconds; the last is in the other directory", *logged("marked dead")[:1])
    return is_held_up() and not logged("marked dead")
os.sched_setaffinity(0, os.sched_getaffinity(0) - set(CORE) or CORE)
refuse_loans()
run(main)
