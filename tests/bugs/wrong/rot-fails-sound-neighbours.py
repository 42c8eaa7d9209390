# needs: kind=waits cores=2 seconds=8
"""The store's own disk rots one sector of a file. A program that reads it page by page through a handle that can write gets EIO for 15 sound pages too.
Right: only the rotten part gives EIO (P296), as through a read-only handle. With CONTROL=1 the second handle is read-only too."""
from tools import *
PAGES = [(b"page%04d" % n).ljust(4096, b".") for n in range(256)]
def failures(mount, flags):
    file = os.open(mount + "/cache", flags); found = [attempt(os.pread, file, 4096, n * 4096) for n in range(len(PAGES))]
    assert all(it in (page, "EIO") for it, page in zip(found, PAGES))
    return [n for n, it in enumerate(found) if it == "EIO"]
def main():
    save(M[0] + "/cache", b"".join(PAGES)), leave_only_the_store(), rot(max(addresses_of(b"page0100")), b"rot"), start()
    assert failures(M[0], os.O_RDONLY) == [100]
    failed = failures(M[1], os.O_RDONLY if os.environ.get("CONTROL") else os.O_RDWR); print("these pages give EIO:", failed)
    assert 100 in failed
    return failed != [100]
del M[2:]
run(main, "--size", "1G")
