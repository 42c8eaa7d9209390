# needs: kind=waits cores=2 seconds=4
"""One flipped bit in the superblock loses the whole volume: it cannot be mounted, and `fsck --repair` cannot mend it. Right: a repair brings it back."""
from tools import *
def main():
    save(M[0] + "/scene", b"scene"), leave_only_the_store(), flip(30)
    repair = gw("fsck", "--config", DIR, "--repair", "--yes"); print(repair.stdout, repair.stderr)
    if repair.returncode:
        assert "superblock" in repair.stdout + repair.stderr
        return True
    assert gw("up", DIR).returncode == 0 and open(M[1] + "/scene").read() == "scene"
run(main, "--size", "1G")
