# needs: kind=busy cores=2 seconds=30 gigabytes=3
"""Under `--hot-policy bounce`, all nodes change the same directory. The store's answers are 0.1 s late, so that 16 nodes make the lock's round as long
as 96 would. A rename needs several rounds, runs out of time, and gives `EIO` with nothing wrong. Right: no call fails, as with the argument `defer`."""
from watch import *
from slow_link import delay_store
NODES, PROGRAMS = 16, 4
failed, longest = Figures(1), Figures(1)
def work(node):
    name = f"{M[node]}/frames/{os.getpid()}"
    while True:
        for call in (os.mknod, name), (os.rename, name, name + ".done"), (os.unlink, name + ".done"):
            began = time.monotonic(); failed[0] += attempt(*call) == "EIO"; longest[0] = max(longest[0], time.monotonic() - began)
def main():
    os.mkdir(M[0] + "/frames"); delay_store(0.1)
    for node in list(range(NODES)) * PROGRAMS: fork(lambda: work(node))
    within(33, lambda: failed[0])
    print(f"{failed[0]:.0f} calls gave EIO, and the longest that ended took {longest[0]:.1f} s", *logged("marked dead")[:1], sep="\n")
    return failed[0] and not logged("marked dead")
use_nodes(NODES)
# The argument `defer` uses the usual policy, to check the script itself. No gain was measured. It is off because the bug cannot then show.
# Give it if a failure looks like the script's own fault. journal/bugs/bounce-gives-eio.md covers the bug.
run(main, "--hot-policy", "defer" if "defer" in sys.argv else "bounce")
