# needs: kind=waits cores=2 seconds=10
"""The store's own disk garbles the superblock's one sector. Nodes mount from the copy, and say to run `fsck --repair`.
That refuses, and says that another program has written over the disk, though the store knows the sector to be rotten.
Right: the repair writes the superblock again from its copy (P346, P274, P118). With CONTROL=1 the copy rots instead."""
from tools import *
def main():
    save(M[0] + "/frame", b"frame"), leave_only_the_store()
    rot(60 << 10 if os.environ.get("CONTROL") else 0, bytes(range(256)) * 2)
    start(); assert open(M[0] + "/frame").read() == "frame"
    print(*logged("superblock", "node")[:1]), leave_only_the_store()
    repair = gw("fsck", "--config", DIR, "--repair", "--yes"); print(repair.stdout, repair.stderr)
    if "something else has been written over its start" in repair.stderr: return True
    assert repair.returncode == 0 and gw("fsck", "--config", DIR).returncode == 0
del M[1:]
run(main, "--size", "1G")
