# needs: kind=waits cores=2 seconds=7
"""A node loses new folders in a fencing. A program makes the mount read-only by the `mount` system call, without the helper. `umount` then succeeds. Right: it fails."""
from remounts import *


def unmounts(node: int) -> bool:
    return subprocess.run(["umount.glockworks", M[node]], executable=BIN).returncode == 0


def main() -> bool:
    remount_read_only(0, lose_folders(0, signal.SIGSTOP))
    until(lambda: open_latch(1) or try_to_remount(1))
    assert unmounts(1), "a node that has lost nothing cannot be unmounted either"
    return unmounts(0)


del M[2:]
run(main, "--size", "1G")
