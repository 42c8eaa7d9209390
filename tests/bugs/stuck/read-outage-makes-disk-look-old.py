# needs: kind=waits cores=2 seconds=22
"""For 8 s the store's own disk fails every read but that of its first block, which is cached. Meanwhile a node is killed. All of the ledger and its copies
were taken for bad sectors, so the disk looked old, and the healthy node gave up. Right: the reads fail and are tried again, and that node keeps its lock."""
from bad_block import *
FAILING = "/dev/shm/failing"
def main():
    cached = place_of(0)
    start_store_whose_reads_fail(lambda path, at, _: os.path.exists(FAILING) and "stripes-" in path and (path, at) != cached)
    lock = os.open(M[0] + "/lock", os.O_CREAT | os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX); os.fsync(lock); time.sleep(6)
    open(FAILING, "w").close(), os.kill(pid("node-1"), signal.SIGKILL), time.sleep(8), os.unlink(FAILING)
    until(lambda: logged("member removed") or logged("old or empty", "node-0"))
    if logged("old or empty", "node-0"): return True
    os.write(lock, b"x"), save(M[0] + "/new", b"x")
del M[2:]
run(main, "--size", "1G")
