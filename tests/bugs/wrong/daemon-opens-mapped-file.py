# needs: kind=waits cores=2 seconds=4
"""A direct read lands in a mapped page that has left the cache meanwhile. The daemon opens the file to merge it, and inotify reports that.
Right: no event, since no program on that node has closed the file."""
from pins import *

IN_CLOSE_NOWRITE = 0x10


def main() -> bool:
    start_source()
    mapping, watcher = create("frame"), libc.inotify_init1(os.O_NONBLOCK)
    assert libc.inotify_add_watch(watcher, (M[0] + "/frame").encode(), IN_CLOSE_NOWRITE) > 0
    read_late(mapping, NEW, lambda: first_page("frame"))
    mapping.flush()
    assert first_page("frame") == KEPT
    return attempt(os.read, watcher, 4096) != "EAGAIN"


run(main)
