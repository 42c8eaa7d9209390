# needs: kind=waits cores=2 seconds=6
"""The store's own disk rots a directory's inode, and loses the checksums of the superblocks, the ledger, the root and the inodes beside it.
Right: `fsck` says so, and a repair mends all of it, and loses nothing but that directory's name."""
from tools import *
def main():
    os.mkdir(M[0] + "/shots"), save(M[0] + "/shots/frame", b"frame"), save(M[0] + "/scene", b"scene")
    shots, scene, root = (os.stat(M[0] + name).st_ino % 2**41 * 512 for name in ("/shots", "/scene", ""))
    leave_only_the_store(); rot(shots + 100, b"rot")
    sums = os.open(DIR + "/store/sums-000", os.O_RDWR)
    for address in 0, scene, root: os.pwrite(sums, bytes(4096), address // 128 // 4096 * 4096)
    check = gw("fsck", "--config", DIR); print(check.stdout, check.stderr)
    assert check.returncode
    repair = gw("fsck", "--config", DIR, "--repair", "--yes"); print(repair.stdout, repair.stderr)
    if repair.returncode or "fail the block store's checksums" not in check.stdout: return True
    check = gw("fsck", "--config", DIR); assert check.returncode == 0, check
    start(); [rescued] = glob.glob(M[0] + "/lost+found/*")
    assert open(M[0] + "/scene").read() == "scene" and open(rescued).read() == "frame"
    save(M[0] + "/new", b"new")
del M[1:]
run(main, "--size", "1G")
