# needs: kind=waits cores=2 seconds=45
"""A fenced node joins again while files that it has open are held by another node, which has stopped and cannot be fenced for 35 s.
It gave the handles up for good, though they held no lock and lost nothing. Right: they work once the other node has been fenced."""
from tools import *
def main():
    names = ["/read", "/written"]
    for name in names: save(M[1] + name, b"data")
    reader, writer = os.open(M[0] + "/read", os.O_RDONLY), os.open(M[0] + "/written", os.O_RDWR)
    assert os.pread(reader, 4, 0) == os.pread(writer, 4, 0) == b"data"
    os.kill(pid("node-0"), signal.SIGSTOP)
    for name in names: save(M[1] + name, b"next")                # this waits until node 0 has been fenced
    os.kill(pid("node-1"), signal.SIGSTOP); os.kill(pid("node-0"), signal.SIGCONT); until(lambda: len(logged("joined", "node-0")) > 1)
    os.kill(pid("etcd-0"), signal.SIGSTOP); time.sleep(35); os.kill(pid("etcd-0"), signal.SIGCONT)
    until(lambda: all(attempt(lambda: os.stat(M[0] + name).st_size) == 4 for name in names), 90)
    found = [attempt(os.pread, reader, 4, 0), attempt(os.pwrite, writer, b"last", 0)]; print("the open files give", found)
    if "EIO" in found: return True
    assert found == [b"next", 4] and open(M[2] + "/written", "rb").read() == b"last"
    os.unlink(M[2] + "/read"); time.sleep(3); assert os.pread(reader, 4, 0) == b"next"
    return False
run(main)
