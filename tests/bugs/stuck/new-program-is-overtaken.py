# needs: kind=waits cores=2 seconds=35
"""Two nodes share a machine. A new program's first call is a rename, which queues in the kernel behind an older rename for 20 s, and then behind a younger `mkdir`.
Each of those waits for a paused node (etcd is down, so none is fenced). Right: it ends within 30 s, as it does if it has asked something before (the argument `known`)."""
from watch import *
USER = 54321
took = Figures(1)
def rename():
    # The argument `known` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/new-program-is-overtaken.md covers the bug.
    if "known" in sys.argv: os.statvfs(M[0])
    began = time.monotonic(); answer = attempt(os.rename, M[0] + "/c/mine", M[0] + "/d/mine"); took[0] = time.monotonic() - began
    print(f"the rename gave {answer or 'no error'} after {took[0]:.1f} s")
def main():
    for folder in "abcd": os.mkdir(f"{M[0]}/{folder}")
    # For anybody but the owner, the kernel asks for each folder's access list, and that makes the thread known.
    for folder in "", *"abcd": os.chown(f"{M[0]}/{folder}", USER, -1)
    for name in "a/first", "c/mine", "d/second": os.mknod(f"{M[0]}/{name}")
    os.chmod(M[1] + "/a/first", 0o666), os.chmod(M[2] + "/d/second", 0o666); time.sleep(3)
    for folder in "abcd": os.stat(f"{M[0]}/{folder}")
    os.kill(pid("etcd-0"), signal.SIGKILL), os.kill(pid("node-1"), signal.SIGSTOP)
    fork(lambda: print("the older call gave", attempt(os.rename, M[0] + "/a/first", M[0] + "/b/first")), USER); time.sleep(0.3)
    fork(rename, USER); time.sleep(18)
    os.kill(pid("node-2"), signal.SIGSTOP)
    fork(lambda: print("the younger call gave", attempt(os.mkdir, M[0] + "/d/second")), USER); time.sleep(2)
    os.kill(pid("node-1"), signal.SIGCONT); within(20, lambda: took[0])
    os.kill(pid("node-2"), signal.SIGCONT); until(lambda: took[0]); time.sleep(0.5)
    return took[0] > 30
run(main)
