# needs: kind=waits cores=2 seconds=6
"""A program stores to a page again after its `msync`, or while another thread syncs. The daemon sees that its retained page has changed, and opens the file to learn why.
inotify reports that. Right: no event until the program closes the file."""
from tools import *

IN_CLOSE = 0x18


def main() -> bool:
    os.mkdir(M[0] + "/incoming")
    watcher = libc.inotify_init1(os.O_NONBLOCK)
    assert libc.inotify_add_watch(watcher, (M[0] + "/incoming").encode(), IN_CLOSE) > 0
    file = os.open(M[0] + "/incoming/frame", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, 8192)
    view = mmap.mmap(file, 8192)
    view[0] = 1
    view.flush()
    view[0] = 2
    time.sleep(2.5)
    is_over = threading.Event()

    def store() -> None:
        while not is_over.is_set(): view[4096] = (view[4096] + 1) % 256

    storer = threading.Thread(target=store)
    storer.start()
    for _ in range(50): os.fsync(file)
    is_over.set(), storer.join(), os.fsync(file)
    assert open(M[1] + "/incoming/frame", "rb").read() == view[:]
    return attempt(os.read, watcher, 4096) != "EAGAIN"


run(main)
