# needs: kind=waits cores=2 seconds=5
"""Node 0 stores to a file and crashes. A job on node 1 then opens it and writes another part, and its `fsync` gives 0. Right (P48): the store is there, or that `fsync` fails."""
from tools import *
def main():
    save(M[0] + "/frame", b"old..."); view = mmap.mmap(os.open(M[0] + "/frame", os.O_RDWR), 3); view[:] = b"new"
    os.kill(pid("node-0"), signal.SIGKILL)
    job = os.open(M[1] + "/frame", os.O_RDWR); os.pwrite(job, b"own", 3); error, found = attempt(os.fsync, job), os.read(job, 6)
    print(f"fsync gave {error}, and the file has {found}")
    return error is None and found == b"oldown"
del M[2:]
run(main, "--size", "1G")
