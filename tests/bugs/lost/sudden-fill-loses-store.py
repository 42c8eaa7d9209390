# needs: kind=waits cores=2 seconds=8
"""One `fallocate` on node 1 takes all but 2 MiB of the volume. A job on node 0 then maps a sparse file of 8 MiB, fills it, gets no SIGBUS and ends with 0. Most of its stores are dropped.
Right (P52, and "Limits and damage" in the semantics): SIGBUS, as with CONTROL=1, which waits 10 s before the job."""
from tools import *
SIZE = 8 << 20
def job(): mmap.mmap(os.open(M[0] + "/frame", os.O_RDWR), SIZE)[:] = b"x" * SIZE
def main():
    save(M[0] + "/frame", b""), os.truncate(M[0] + "/frame", SIZE); filler, volume = os.open(M[1] + "/filler", os.O_CREAT | os.O_WRONLY), os.statvfs(M[1])
    save(M[0] + "/other", bytes(4096)), mmap.mmap(os.open(M[0] + "/other", os.O_RDWR), 4096)[0]   # as on any busy node, a fault has just read the counts
    os.posix_fallocate(filler, 0, volume.f_bavail * volume.f_frsize - (2 << 20))
    if os.environ.get("CONTROL"): time.sleep(10)
    end, kept = wait(fork(job)), open(M[1] + "/frame", "rb").read().count(b"x")
    print(f"the job ended with {end}, and {kept} of {SIZE} bytes are kept"); assert end in (0, -signal.SIGBUS)
    return end == 0 and kept < SIZE
del M[2:]
run(main, "--size", "1G")
