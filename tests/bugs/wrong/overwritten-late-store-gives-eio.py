# needs: kind=waits cores=2 seconds=4
"""A direct read into a shared mapping returns, and another node then writes the same bytes. The first node's `msync` gives EIO, though nothing is lost.
The other disk is a second mount, paused for a moment. Right: the later write wins, and there is no error."""
from tools import *

OLD, READ, WRITTEN = b"old." * 1024, b"read" * 1024, b"last" * 1024


def error_of_sync(name):
    save(f"{M[0]}/{name}", OLD)
    mapping = mmap.mmap(os.open(f"{M[0]}/{name}", os.O_RDWR), len(OLD))
    source, elsewhere = os.open(f"{M[2]}/source", os.O_RDONLY | os.O_DIRECT), os.open(f"{M[1]}/{name}", os.O_RDWR)
    reader = threading.Thread(target=lambda: os.preadv(source, [mapping], 0))
    os.kill(pid("node-2"), signal.SIGSTOP), reader.start(), time.sleep(0.15)
    os.pread(elsewhere, len(OLD), 0)                             # takes the pinned page out of the cache
    os.kill(pid("node-2"), signal.SIGCONT), reader.join()
    os.pwrite(elsewhere, WRITTEN, 0)
    error = attempt(mapping.flush)
    assert error in (None, "EIO") and mapping[:] == WRITTEN == os.pread(elsewhere, len(OLD), 0)
    return error


def main():
    save(f"{M[2]}/source", READ)
    errors = [error_of_sync(f"file-{number}") for number in range(5)]
    print("msync gave", errors)
    return "EIO" in errors


run(main)
