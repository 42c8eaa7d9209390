# needs: kind=waits cores=2 seconds=15
"""A truncate into a page has been answered, and waits in the kernel for a fault on that page. The node then goes without its lease for a moment, and the file's end is hidden.
The fault waits for the true size, which the kernel does not take during a truncate. Right: both end once the lease is back."""
from tools import *
def place(child): return open(f"/proc/{child}/wchan").read()
def main():
    save(M[0] + "/canvas", b"x" * 8192), os.truncate(M[0] + "/canvas", 16384)   # A cut into data would read it from the disk, for its checksum.
    file = os.open(M[0] + "/canvas", os.O_RDWR); view = mmap.mmap(file, 0); os.ftruncate(file, 12000), os.fsync(file), os.stat(M[1] + "/canvas")
    os.kill(pid("node-1"), signal.SIGSTOP)                       # only so that the fault comes in the middle of the truncate
    cutter = fork(lambda: os.ftruncate(file, 10000)); until(lambda: "request_wait" in place(cutter)), time.sleep(0.3)
    painter = fork(lambda: view.__setitem__(9000, 1)); until(lambda: "folio" in place(painter))
    os.kill(pid("store"), signal.SIGSTOP), os.kill(pid("node-1"), signal.SIGCONT), until(lambda: logged("has no lease", "node-0")), time.sleep(1.5)
    assert "folio" in place(cutter), place(cutter)
    os.kill(pid("store"), signal.SIGCONT), until(lambda: logged("serving calls again", "node-0"))
    ends = []; waiter = threading.Thread(target=lambda: ends.extend([wait(cutter), wait(painter)]), daemon=True); waiter.start(), waiter.join(8)
    if not ends: print("8 s after the lease came back, the truncate is in", place(cutter), "and the fault in", place(painter)); return True
    assert ends == [0, 0] and open(M[1] + "/canvas", "rb").read() == b"x" * 8192 + bytes(808) + b"\1" + bytes(999)
del M[2:]
run_unbridged(main)
