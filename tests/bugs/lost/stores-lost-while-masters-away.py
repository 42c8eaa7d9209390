# needs: kind=waits cores=4 seconds=33
"""A healthy node has unsynced stores to holes of a mapped file, and writing them back needs a lock. All masters are away for over 25 s, and the stores are dropped.
The `msync` says so. Right: they reach the file once a master is back, since the node neither crashed nor was fenced."""
from tools import *
SIZE = 64 << 20
def main():
    file = os.open(M[0] + "/tiles", os.O_CREAT | os.O_RDWR); os.ftruncate(file, SIZE), os.fsync(file)
    view, masters = mmap.mmap(file, SIZE), [pid(f"master-{n}") for n in range(3)]
    view[:] = b"x" * SIZE
    signal_all(masters, signal.SIGSTOP); threading.Timer(28, signal_all, (masters, signal.SIGCONT)).start(); began = time.time()
    print("msync gives", attempt(view.flush)); time.sleep(max(0, began + 28 - time.time()))
    until(lambda: not attempt(os.utime, M[0]) and not attempt(os.utime, M[1])), attempt(view.flush)
    if logged("incarnation is over", "node-0"): return print("the node was fenced, which may lose unsynced stores")
    lost = open(M[1] + "/tiles", "rb").read().count(0); print(lost, "bytes are lost")
    return lost
run(main, "--size", "1G")
