# needs: kind=waits cores=2 seconds=4
"""Another node reads old bytes after a direct read into a shared mapping has returned, if the mapped page left the cache during that read.
The other disk is a second mount, paused for a moment. Right: every node sees the bytes at once."""
from tools import *

OLD, NEW = b"old." * 1024, b"new!" * 1024


def seen_elsewhere(name):
    with open(f"{M[1]}/{name}", "rb") as file:
        return file.read()


def read_into_dropped_page(name, old, source_name):
    save(f"{M[0]}/{name}", old)
    mapping = mmap.mmap(os.open(f"{M[0]}/{name}", os.O_RDWR), len(old))
    source = os.open(f"{M[2]}/{source_name}", os.O_RDONLY | os.O_DIRECT)
    reader = threading.Thread(target=lambda: os.preadv(source, [mapping], 0))
    os.kill(pid("node-2"), signal.SIGSTOP), reader.start(), time.sleep(0.15)
    seen_elsewhere(name)                                         # takes the pinned page out of the cache
    os.kill(pid("node-2"), signal.SIGCONT), reader.join()
    return mapping


def is_stale(name):
    mapping = read_into_dropped_page(name, OLD, "source")
    at_once = seen_elsewhere(name)
    mapping.flush()
    assert at_once in (OLD, NEW) and seen_elsewhere(name) == NEW
    return at_once == OLD


def main():
    save(f"{M[2]}/source", NEW)
    stale = [is_stale(f"file-{number}") for number in range(5)]
    print("stale:", stale)
    return any(stale)


run(main)
