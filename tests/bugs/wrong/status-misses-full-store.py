# needs: kind=busy cores=4 seconds=4
"""Nodes give ENOSPC on a small store once only the room for their journals is left. `status` counts that room as free, and says that all is well.
Right (docs/runbook.md): it warns of a full store."""
from tools import *
M[:] = [f"{DIR}/mnt/{n}" for n in range(8)]
os.makedirs(DIR + "/store", 0o755)
subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "tmpfs", DIR + "/store"])
def main():
    filling = subprocess.run(["dd", "if=/dev/zero", f"of={M[0]}/cache", "bs=1M", "count=600", "conv=fsync"], capture_output=True, text=True)
    assert "No space left" in filling.stderr, filling.stderr
    while "Store    holds" not in (said := gw("status", "--config", DIR).stdout): time.sleep(0.1)    # it gives the store only 2 s to answer
    print(said)
    return "The store's own disk has room for only" not in said
run(main)
