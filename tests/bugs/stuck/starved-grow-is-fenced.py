# needs: kind=waits cores=2 seconds=4
"""`grow` joins the cluster, holds a lock and renews a lease, but waited its turn among the renderers. On a crowded machine it was fenced, and the volume did not grow.
Right: it runs at the priority of every other member."""
from tools import *
def main():
    if (members := os.getpriority(os.PRIO_PROCESS, pid("node-0"))) >= os.nice(0): skip("no process may raise its priority here")
    grow = subprocess.Popen([BIN, "grow", "--size", "2G", "--config", DIR + "/cluster.toml"])
    os.waitid(os.P_PID, grow.pid, os.WEXITED | os.WNOWAIT)   # it keeps its priority until it is reaped
    niceness = os.getpriority(os.PRIO_PROCESS, grow.pid); assert grow.wait() == 0
    print("niceness of grow:", niceness, "and of a node:", members)
    return niceness > members
run(main, "--size", "1G")
