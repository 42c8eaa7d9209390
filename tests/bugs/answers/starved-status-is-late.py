# needs: kind=waits cores=2 seconds=4
"""`status` judges others by whether they answer in time, but waited its turn among the machine's other work. It then asked again and again, or gave up as too busy.
Right: it runs at the priority of those that it asks."""
from tools import *
def main():
    if (members := os.getpriority(os.PRIO_PROCESS, pid("node-0"))) >= os.nice(0): skip("no process may raise its priority here")
    status = subprocess.Popen([BIN, "status", "--config", DIR + "/cluster.toml"])
    os.waitid(os.P_PID, status.pid, os.WEXITED | os.WNOWAIT)   # it keeps its priority until it is reaped
    niceness = os.getpriority(os.PRIO_PROCESS, status.pid)
    print("niceness of status:", niceness, "and of a node:", members)
    return niceness > members
run(main, "--size", "1G")
