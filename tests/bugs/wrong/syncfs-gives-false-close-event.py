# needs: kind=waits cores=2 seconds=4
"""A program has stored to a mapping, and somebody calls `syncfs`. The daemon opens the file to write it back, and inotify reports that.
Right: no event, since no program has opened or closed the file."""
from tools import *

IN_CLOSE_NOWRITE, IN_OPEN = 0x10, 0x20


def main() -> bool:
    save(M[0] + "/frame", bytes(4096))
    file, watcher = os.open(M[0] + "/frame", os.O_RDWR), libc.inotify_init1(os.O_NONBLOCK)
    mapping = mmap.mmap(file, 4096); mapping[:3] = b"new"
    assert libc.inotify_add_watch(watcher, (M[0] + "/frame").encode(), IN_OPEN | IN_CLOSE_NOWRITE) > 0
    assert libc.syncfs(file) == 0
    has_heard = attempt(os.read, watcher, 4096) != "EAGAIN"
    assert open(M[1] + "/frame", "rb").read(3) == b"new"
    return has_heard


run(main)
