# needs: kind=waits cores=2 seconds=30
"""Six nodes paint tiles of a frame, whose host then answers without a commit. Node 1 stores to it, and dies after the host has been replaced. A collector's `fsync` gives 0, and the store is gone.
Right (P48): that `fsync` fails. With TOGETHER=1 the two die at once. With CONTROL=1 only the host dies, and the `fsync` must succeed."""
from tools import *
TILE, SIZE = 1 << 19, 8 << 20
def main():
    # So that the host has a group, from which it can advance blocks.
    save(M[0] + "/other", bytes(1 << 20)), save(M[9] + "/frame", b""), os.truncate(M[9] + "/frame", SIZE)
    files = [os.open(top + "/frame", os.O_RDWR) for top in (M[0], M[9])]
    for file in files * 4: os.utime(file)
    os.fchmod(files[1], 0o600), os.utime(files[0])   # the first to come back after a `chmod` is the host
    def paint(node):
        file = os.open(M[node] + "/frame", os.O_RDWR); view = mmap.mmap(file, SIZE); view[node * TILE:node * TILE + 3] = b"new"
        return view, file
    for node in range(3, 9):
        view, file = paint(node); view.flush(node * TILE, 4096), view.close(), os.close(file)
    time.sleep(0.3)
    unsynced = paint(1)
    signal_all([pid("node-0"), *([pid("node-1")] if os.environ.get("TOGETHER") else [])], signal.SIGKILL)
    if not os.environ.get("TOGETHER"):
        os.pread(files[1], 1, 8 * TILE)
        if not os.environ.get("CONTROL"): os.kill(pid("node-1"), signal.SIGKILL)
    error, data = attempt(os.fsync, files[1]), os.pread(files[1], 3, TILE)
    print(f"fsync gave {error}, and the tile has {data}")
    assert not os.environ.get("CONTROL") or (error, data) == (None, b"new")
    return error is None and data != b"new"
M[:] = [f"{DIR}/mnt/{node}" for node in range(10)]
run(main, "--size", "64G")
