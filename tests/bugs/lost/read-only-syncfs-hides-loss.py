# needs: kind=waits cores=2 seconds=12
"""Node 0 loses new folders in a fencing, and node 1 in a crash. A program makes each mount read-only by the `mount` system call, without the helper. `syncfs` then succeeds.
Right, as on ext4 after a failed writeback: it fails."""
from remounts import *


def hides_loss(node: int, by: signal.Signals) -> bool:
    remount_read_only(node, lose_folders(node, by))
    is_hidden = syncfs_succeeds(node)
    print(f"after {by.name}, the loss is", "hidden" if is_hidden else "reported")
    return is_hidden


del M[3:]
run(lambda: any([hides_loss(0, signal.SIGSTOP), hides_loss(1, signal.SIGKILL)]), "--size", "1G")
