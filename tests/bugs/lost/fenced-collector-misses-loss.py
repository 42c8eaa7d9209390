# needs: kind=waits cores=2 seconds=20
"""A collector on node 1 has a file open, and its node is paused until it is fenced. A worker on node 0 writes to the file, and node 0 crashes. Node 1 rejoins, with its handle still good.
The collector's `fsync` gives 0, and the write is gone. Right (P48): the write is there, or the `fsync` fails, as with CONTROL=1, which leaves out the pause."""
from holders import *
def main():
    save(M[1] + "/frame", b"old"); collector, is_paused = os.open(M[1] + "/frame", os.O_RDWR), not os.environ.get("CONTROL")
    if is_paused: os.kill(pid("node-1"), signal.SIGSTOP), until(lambda: logged("fencing done"))
    file = os.open(M[0] + "/frame", os.O_WRONLY); assert os.write(file, b"new") == 3   # a close would commit it
    os.kill(pid("node-0"), signal.SIGKILL), os.kill(pid("node-1"), signal.SIGCONT)
    until(lambda: len(logged("joined", "node-1")) > is_paused and isinstance(attempt(os.listdir, M[1]), list))
    error, found = attempt(os.fsync, collector), os.pread(collector, 3, 0)
    print(f"the collector's fsync gave {error}, and the file has {found}")
    return error is None and found == b"old"
del M[2:]
run(main, "--size", "1G")
