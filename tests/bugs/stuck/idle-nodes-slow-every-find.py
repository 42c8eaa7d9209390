# needs: kind=busy cores=4 seconds=15
"""Each `statfs` called every node of the farm, though all were idle, and the next then paused for each. `find`, `du` and `rm -r` make one each.

Right: an idle node is asked a few times a second at most, however many calls there are. What it then writes shows at once.
"""
from counts import *

M[:] = [f"{DIR}/mnt/{n}" for n in range(48)]
CALLS, ASKED_IN_A_SECOND = 100, 5


def asks_everybody():
    took = []
    def work():
        began = time.monotonic()
        for _ in range(CALLS): os.statvfs(M[5])
        took.append(time.monotonic() - began)
    calls = cost("node_calls_to_hosts_total", work)
    print(f"{calls / CALLS:.1f} calls between nodes for each statfs, which took {took[0] * 1000 / CALLS:.1f} ms")
    return calls > 2 * CALLS + len(M) * (1 + ASKED_IN_A_SECOND * took[0])


def main():
    """Nodes that have just joined are not idle yet."""
    shown = all(asks_everybody() and not time.sleep(1) for _ in range(8))
    for node in range(len(M)):
        before = os.statvfs(M[5]).f_ffree
        os.close(os.open(f"{M[node]}/{node}", os.O_CREAT | os.O_WRONLY))
        assert os.statvfs(M[5]).f_ffree < before, f"node {node}'s new file is not counted"
    return shown


run(main, "--metrics")
