# needs: kind=busy cores=4 seconds=40
"""A program looks for a missing name in each of 100,000 directories, and the node's daemon grows past its memory budget. Right: it stays within it (P9).
With CONTROL=1 it looks for none."""
from rig import *
import re
MEGABYTES, SHOTS, BATCH = 32, 200, 500
def size(): return int(re.search(r"RssAnon:\s*(\d+)", open(f"/proc/{pid('node-0')}/status").read())[1]) / 1024
def main():
    for shot in range(SHOTS):
        os.mkdir(f"{M[0]}/{shot}")
        for k in range(BATCH): os.mkdir(f"{M[0]}/{shot}/{k}"), os.environ.get("CONTROL") or os.path.exists(f"{M[0]}/{shot}/{k}/missing")
    print(f"the daemon has {size():.0f} MiB, and its budget is {MEGABYTES}")
    return size() > 1.25 * MEGABYTES
del M[1:]
run(main, "--node-memory", f"{MEGABYTES}M")
