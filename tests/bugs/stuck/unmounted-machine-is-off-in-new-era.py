# needs: kind=waits cores=2 seconds=25
"""A listed machine unmounts cleanly. The masters and etcd then die, and etcd comes back empty. Right: the machine keeps its power."""
from power import *


def main():
    use_agent_with_a_list(), save(M[1] + "/scene", b"old"), stop("node-0"); joins = len(logged(" joined ", "node-1"))
    lose_the_view(), until(lambda: os.path.exists(POWERED_OFF) or logged(" joined ", "node-1")[joins:], 90)
    return os.path.exists(POWERED_OFF)


use_nodes(2)
run(main, "--size", "1G")
