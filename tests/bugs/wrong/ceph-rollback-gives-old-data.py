# needs: kind=waits cores=2 seconds=30
"""The image is rolled back under a node that is reading a file past its cache. Until its next renewal, the node gave the old bytes.
Right: no read is stale (P3, P83). A rollback that falls inside a renewal is covered by that, and is `device-goes-back-unnoticed`."""
from tools import *
del M[1:]


def rbd(*words): subprocess.run(["rbd", "-c", DIR + "/ceph.conf", *words, "glockworks/volume@old"], check=True, capture_output=True, timeout=200)


def main():
    save(M[0] + "/shot", b"old" * 40960), rbd("snap", "create")
    # Ceph lets a client that has not heard of the snapshot write into it. The wait also lets the node renew its lease.
    time.sleep(3), save(M[0] + "/shot", b"new" * 40960)
    file, page, found = os.open(M[0] + "/shot", os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, 4096), set()
    def read():
        while attempt(os.preadv, file, [page], 0) == 4096: found.add(page[:3])
    threading.Thread(target=read, daemon=True).start(), until(lambda: found)
    # One object at a time, so that the leases go back before the file does.
    rbd("snap", "rollback", "--rbd-concurrent-management-ops", "1"), until(lambda: b"old" in found or logged("old or empty disk", "node"))
    with contextlib.suppress(TimeoutError): until(lambda: logged("old or empty disk", "node"), 10)
    print("it read", found); assert found <= {b"old", b"new"}
    return b"old" in found and bool(logged("lost writes that it had confirmed", "node"))


run(main, "--disk", "ceph", "--size", "1G")
