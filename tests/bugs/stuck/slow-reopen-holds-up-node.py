# needs: kind=waits cores=2 seconds=40
"""A fenced node joins again while one file that it has open is held by another node, which has stopped and cannot be fenced.
It serves no call for 25 s. Right: another open file, which nobody else holds, can be read at once."""
from tools import *
def main():
    for name in ("/held", "/free"): save(M[0] + name, b"data")
    held, free = [os.open(M[0] + name, os.O_RDONLY) for name in ("/held", "/free")]
    os.kill(pid("node-0"), signal.SIGSTOP); save(M[1] + "/held", b"next")      # this waits until node 0 has been fenced
    os.kill(pid("node-1"), signal.SIGSTOP); os.kill(pid("node-0"), signal.SIGCONT); until(lambda: len(logged("joined", "node-0")) > 1)
    os.kill(pid("etcd-0"), signal.SIGSTOP); began = time.time()
    until(lambda: attempt(os.pread, free, 4, 0) == b"data", 90)
    waited = time.time() - began; print(f"the other file could be read after {waited:.1f} s")
    return waited > 15
run(main)
