# needs: kind=waits cores=2 seconds=10
"""While the block store is down, `fsck --repair --fence-crashed` took running nodes for crashed ones, and fenced them.
They lost what they had not synced, and the holders of their locks were killed.
Right: if a node is alive, a repair says that the volume is in use, and changes nothing (P347).
Cause: the repair starts a store of its own, and looks for life only in the ledger, where no node can renew its lease meanwhile. It does not ask the masters.
With CONTROL=1 the store is running."""
from tools import *


def main():
    if not os.environ.get("CONTROL"):
        store = pid("store"); os.kill(store, signal.SIGKILL); until(lambda: not os.path.exists(f"/proc/{store}"))
    repair = gw("fsck", "--repair", "--fence-crashed", "--yes", "--config", DIR); print(repair.stdout, repair.stderr)
    assert "Repaired." in repair.stdout or "in use" in repair.stderr
    return "Repaired." in repair.stdout


run(main, "--size", "1G")
