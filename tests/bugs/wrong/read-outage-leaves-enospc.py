# needs: kind=waits cores=2 seconds=16
"""For a moment the store's own disk fails every read but those of its first 16 MiB, which are cached. A node that looked for room meanwhile took
every group's header for a bad sector, and gave ENOSPC until it was mounted again. Right: EIO meanwhile, and no error once the disk works."""
from bad_block import *
FAILING = "/dev/shm/failing"
def main():
    cached = {(path, at >> 20) for path, at in map(place_of, range(0, 16 << 20, 1 << 20))}
    start_store_whose_reads_fail(lambda path, at, _: os.path.exists(FAILING) and "stripes-" in path and (path, at >> 20) not in cached)
    file = os.open(M[0] + "/big", os.O_CREAT | os.O_WRONLY); os.write(file, bytes(1 << 20)), os.fsync(file)
    open(FAILING, "w").close(); during = attempt(os.posix_fallocate, file, 0, 300 << 20); os.unlink(FAILING); time.sleep(10)
    after = attempt(os.posix_fallocate, file, 0, 400 << 20); print("during the outage:", during, "and after it:", after)
    assert during in ("EIO", "ENOSPC") and after in (None, "ENOSPC")
    return "ENOSPC" in (during, after)
del M[2:]
run(main, "--size", "2G")
