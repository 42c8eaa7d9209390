# needs: kind=waits cores=2 seconds=12
"""A node is silent while no master can put it out, and a program on another calls `statfs` in a loop. Each call leaves a question waiting in the daemon.
Right: a node that owes an answer is not asked again."""
from tools import *
def main():
    root = os.open(M[0], os.O_PATH); os.fstatvfs(root)
    size = lambda: int(re.search(r"RssAnon:\s*(\d+)", open(f"/proc/{pid('node-0')}/status").read())[1]) / 1024
    before = size(); signal_all([pid(f"master-{n}") for n in range(3)] + [pid("node-1")], signal.SIGSTOP)
    assert sum(attempt(os.fstatvfs, root) == "EIO" for _ in range(10_000)) < 100    # in an outage, a pause of the machine can fail a call
    growth = size() - before; print(f"the daemon grew by {growth:.1f} MiB")
    return growth > 5
del M[2:]
run(main)
