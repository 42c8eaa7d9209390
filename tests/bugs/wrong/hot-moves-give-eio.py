# needs: kind=busy cores=2 seconds=30 gigabytes=3
"""Programs on 16 nodes make files in four nested directories, and move them into the deepest. The store's answers are 40 ms late, as on a busy farm.
With the default policy and no fault, some call runs out of time and gives `EIO`. Right: no call fails."""
from watch import *
from slow_link import delay_store
NODES, DEPTH = 16, 4
failed, longest = Figures(1), Figures(1)
def work(node, depth):
    name, done = f"{M[node]}{'/hot' * depth}/{os.getpid()}", f"{M[node]}{'/hot' * DEPTH}/{os.getpid()}.done"
    while True:
        for call in (os.mknod, name), (os.rename, name, done), (os.unlink, done):
            began = time.monotonic(); answer = attempt(*call); took = time.monotonic() - began; longest[0] = max(longest[0], took)
            if answer == "EIO": print(f"{call[0].__name__} at depth {depth} gave EIO after {took:.1f} s", flush=True); failed[0] = True
def main():
    os.makedirs(M[0] + "/hot" * DEPTH); delay_store(0.04)
    for node in range(NODES):
        for depth in range(1, DEPTH + 1): fork(lambda: work(node, depth))
    within(33, lambda: failed[0]); print(f"the longest call that ended took {longest[0]:.1f} s", *logged("marked dead")[:1], sep="\n")
    return failed[0] and not logged("marked dead")
use_nodes(NODES)
run(main)
