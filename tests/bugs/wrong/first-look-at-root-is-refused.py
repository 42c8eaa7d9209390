# needs: kind=busy cores=4 seconds=8
"""The first program to use a new mount is a user's, and is short of processor time. Another node keeps changing the root, whose mode is 755.
The kernel drops the reply that brings the root's mode, and judges by 0. Right: the user may search the root."""
from watch import *
NODES = 6
use_nodes(NODES)
refused, ended = Figures(NODES), Figures(NODES)
def churn():
    while True: os.mkdir(f"{M[0]}/busy"), os.rmdir(f"{M[0]}/busy")
def look(node, core):
    os.sched_setaffinity(0, [core]), os.nice(19)
    try: os.stat(f"{M[node]}/file")
    except PermissionError: refused[node] = 1
    ended[node] = 1
def main():
    core = max(os.sched_getaffinity(0))
    os.chmod(M[0], 0o755), open(f"{M[0]}/file", "w").close()
    fork(churn)
    for _ in range(3): fork(lambda: spin([core]))
    for node in range(1, NODES):
        fork(lambda: look(node, core), 1000)
        assert within(60, lambda: ended[node])
    print(f"the user was refused on {sum(refused):.0f} of {NODES - 1} nodes")
    return any(refused)
run(main)
