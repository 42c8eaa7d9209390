# needs: kind=waits cores=2 seconds=5
"""Node 0 writes to a file that no other node has open, and crashes. A collector on node 1 then opens it, and its `fsync` gives 0. Right (P48): the write is there, or that `fsync` fails."""
from tools import *
def main():
    save(M[0] + "/frame", b"old"); assert os.write(os.open(M[0] + "/frame", os.O_WRONLY), b"new") == 3
    os.kill(pid("node-0"), signal.SIGKILL)
    collector = os.open(M[1] + "/frame", os.O_RDONLY); error, found = attempt(os.fsync, collector), os.read(collector, 3)
    print(f"fsync gave {error}, and the file has {found}")
    return error is None and found == b"old"
del M[2:]
run(main, "--size", "1G")
