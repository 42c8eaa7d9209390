# needs: kind=waits cores=2 seconds=35
"""Three nodes pause in turn, each too briefly to be fenced. A `mkdir` on the fourth needs one of their locks at each step of its path, and is 22 s old when it
queues in the kernel behind another user's younger calls, which are just as slow. Right: it ends within 30 s, as it does with the argument `one-user`."""
from watch import *
STEPS, AHEAD, PAUSE, USER = 9, 5, 2.5, 54321
holder = lambda turn: 1 + turn % 3
nested = lambda node, depth: M[node] + "/in" * depth
took = Figures(1)
def old_call():
    began = time.monotonic(); answer = attempt(os.mkdir, nested(0, STEPS) + "/.." * STEPS + "/folder/old"); took[0] = time.monotonic() - began
    print(f"it gave {answer or 'no error'} after {took[0]:.1f} s")
def main():
    os.makedirs(nested(0, STEPS)); os.mkdir(M[0] + "/folder"); files = range(STEPS - 1, STEPS - 1 + AHEAD)
    for turn in files: os.mknod(f"{M[0]}/folder/{turn}")
    for turn in files: os.chmod(f"{M[holder(turn)]}/folder/{turn}", 0o666)
    for turn in reversed(range(STEPS)): os.chmod(nested(holder(turn), turn + 1), 0o755)
    daemon = lambda turn: [pid(f"node-{holder(turn)}")]
    for turn in range(files.stop):
        signal_all(daemon(turn), signal.SIGSTOP); signal_all(daemon(turn - 1), signal.SIGCONT); end = time.monotonic() + PAUSE
        if turn == 0: fork(old_call, USER)
        for name in files if turn == files.start else []:
            # The argument `one-user` makes all the calls as one user, to check the script itself. No gain was measured. It is off because
            # the bug cannot then show. Give it if a failure looks like the script's own fault. journal/bugs/long-queue-outlasts-deadline.md
            # covers the bug.
            fork(lambda: print("a younger call gave", attempt(os.mkdir, f"{M[0]}/folder/{name}")), USER + ("one-user" not in sys.argv)); time.sleep(0.1)
        time.sleep(max(0, end - time.monotonic()))
    signal_all(daemon(turn), signal.SIGCONT); within(5, lambda: took[0]); print(*logged("marked dead"), sep="\n")
    return not 0 < took[0] <= 30 and not logged("marked dead")
run(main)
