# needs: kind=waits cores=2 seconds=8
"""A node is paused, and loses new folders in a fencing. Before it wakes, a program begins to make the mount read-only by the `mount` system call.
That and `syncfs` both succeed. Right: one of them fails. `umount` must fail in any case."""
from remounts import *


def main() -> bool:
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    remounters = []

    def begin_remount() -> None:
        remounters.append(fork(lambda: not try_to_remount(0)))
        until(lambda: "request_wait_answer" in open(f"/proc/{remounters[0]}/wchan").read())

    lose_folders(0, signal.SIGSTOP, while_away=begin_remount)
    if wait(remounters[0]) != 0 or not syncfs_succeeds(0):
        return False
    assert subprocess.run(["umount.glockworks", M[0]], executable=BIN).returncode != 0
    return True


del M[2:]
run(main, "--size", "1G")
