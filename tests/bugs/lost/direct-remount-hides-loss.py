# needs: kind=waits cores=2 seconds=7
"""A node loses new folders in a fencing. A program makes the mount read-only by the `mount` system call, without the helper. `umount` then succeeds. Right: it fails."""
from remounts import *


def main() -> bool:
    remount_read_only(0, lose_folders(0, signal.SIGSTOP))
    return subprocess.run(["umount.glockworks", M[0]], executable=BIN).returncode == 0


del M[2:]
run(main, "--size", "1G")
