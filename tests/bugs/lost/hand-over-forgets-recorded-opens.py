# needs: kind=waits cores=2 seconds=15
"""`hand-over` undid the opens that readers had recorded in its folder, so the manual's purge then listed files that had just been read.
Right: it lists only the file that nobody has read (P392)."""
from long_ago import *


def make() -> None:
    os.mkdir(M[0] + "/library")
    for name in "read", "cold": save(f"{M[0]}/library/{name}", b"texture")


def main() -> bool:
    for mount in M: os.stat(mount + "/library/read")
    with open(M[1] + "/library/read") as file: assert file.read() == "texture"
    until(lambda: unused() == {"cold"}), gw("down", DIR).check_returncode()
    gw("hand-over", "--config", DIR, "library", "--to-gateway", "studio").check_returncode()
    print("listed as unused for 90 days:", listed := unused())
    assert "cold" in listed and gw("fsck", "--config", DIR).returncode == 0
    return "read" in listed


del M[2:]
run_a_year_after(make, main, "--size", "1G")
