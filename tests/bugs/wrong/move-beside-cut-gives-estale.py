# needs: kind=waits cores=2 seconds=30
"""Three nodes race to move one directory between two parents, while a fourth is cut off from its peers for 4 s at a time.
A move gives ESTALE, though no node is fenced. Right: each succeeds, or gives ENOENT. Either way, a move that fails must have changed nothing."""
from tools import *
TREES, MOVERS = 4, 3
def firewall(verb):
    address = lambda node: open(f"{DIR}/run/node-{node}.ip").read().strip()
    for other in range(3):
        for ends in ((3, other), (other, 3)):
            subprocess.run(["iptables", verb, "INPUT", "-s", address(ends[0]), "-d", address(ends[1]), "-j", "DROP"], check=True)
def main():
    flags, balances = mmap.mmap(-1, 2), memoryview(mmap.mmap(-1, 8 * TREES * MOVERS)).cast("q"); STALE, OVER = 0, 1
    in_doubt = mmap.mmap(-1, TREES)                              # a call that runs out of time may have taken effect
    for tree in range(TREES): os.makedirs(f"{M[0]}/{tree}/0/d"), os.mkdir(f"{M[0]}/{tree}/1")
    def move(tree, node):
        parents, side = [os.open(f"{M[node]}/{tree}/{side}", os.O_RDONLY) for side in (0, 1)], 0
        while not flags[OVER]:
            began = time.time()
            if not libc.renameat2(parents[side], b"d", parents[1 - side], b"d", 1): balances[tree * MOVERS + node] += -1 if side else 1
            elif (error := ctypes.get_errno()) == errno.ESTALE: flags[STALE] = 1; print(f"node {node}: ESTALE after {time.time() - began:.1f} s")
            elif error == errno.EIO: in_doubt[tree] = 1; print(f"node {node}: EIO after {time.time() - began:.1f} s")
            else: assert error == errno.ENOENT, errno.errorcode[error]
            side = 1 - side; time.sleep(0.001)
    movers, end = [fork(lambda: move(tree, node)) for tree in range(TREES) for node in range(MOVERS)], time.time() + 25
    while time.time() < end and not flags[STALE]: time.sleep(1.5), firewall("-I"), time.sleep(4), firewall("-D")
    flags[OVER] = 1
    assert not any([wait(mover) for mover in movers]) and not logged("marked dead")
    for tree in range(TREES):
        side = sum(balances[tree * MOVERS:][:MOVERS])
        assert in_doubt[tree] or [os.listdir(f"{mount}/{tree}/{it}") for mount in M for it in (side, 1 - side)] == [["d"], []] * len(M), "the moves do not add up"
    return flags[STALE]
run(main)
