# needs: kind=waits cores=2 seconds=5
"""`grow --size +3G` on a volume of 2G gives 3G, and says nothing of the plus.
Right: 5G, as `lvextend`, `truncate` and `qemu-img` give."""
from rig import *


def main() -> bool:
    grown = gw("grow", "--config", DIR, "--size", "+3G")
    print(grown.stdout, grown.stderr), grown.check_returncode()
    return "to 5.00 GiB" not in grown.stdout


del M[1:]
run(main, "--size", "2G")
