# needs: kind=waits cores=2 seconds=12
"""A node is paused, and loses new folders in a fencing. Before it wakes, a program begins to make the mount read-only by the `mount` system call.
That and `syncfs` both succeed. Right: one of them fails, and the helper can still remount. A refused remount makes no unmount busy."""
from remounts import *


def main() -> bool:
    remounters = []

    def begin_remount() -> None:
        remounters.append(fork(lambda: not try_to_remount(0)))
        until(lambda: "request_wait_answer" in open(f"/proc/{remounters[0]}/wchan").read() or "State:\tZ" in open(f"/proc/{remounters[0]}/status").read())

    lose_folders(0, signal.SIGSTOP, while_away=begin_remount)
    is_remounted, is_synced = wait(remounters[0]) == 0, syncfs_succeeds(0)
    if is_remounted and is_synced:
        return True
    assert not is_synced

    for mode in "ro", "rw":
        subprocess.run(["mount.glockworks", DIR, M[1], "-o", "remount," + mode], executable=BIN, check=True)
        assert bool(os.statvfs(M[1]).f_flag & os.ST_RDONLY) == (mode == "ro")
    assert not try_to_remount(1) and libc.umount2(M[1].encode(), 0) == 0
    return False


del M[2:]
run(main, "--size", "1G")
