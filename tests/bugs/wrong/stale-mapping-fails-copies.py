# needs: kind=waits cores=2 seconds=10
"""An idle program has lost a lock on a file that it has mapped. An unrelated program on that node opens the file afresh, and copies it with `cp` or `sendfile`.
Both give EIO, though `read` works. Right: reads through new handles work, since the holder has been killed. With `control`, the holder has no mapping."""
from tools import *
def hold():
    # The argument `control` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/stale-mapping-fails-copies.md covers the bug.
    file = os.open(M[0] + "/f", os.O_RDWR); fcntl.lockf(file, fcntl.LOCK_EX); view = sys.argv[1:] or mmap.mmap(file, 4096); open("/dev/shm/held", "w"); time.sleep(999)
def main():
    save(M[1] + "/f", b"a" * 8192); fork(hold); until(lambda: os.path.exists("/dev/shm/held"))
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1); time.sleep(6)
    assert open(M[0] + "/f", "rb").read() == b"a" * 8192
    copied = subprocess.run(["cp", M[0] + "/f", M[0] + "/copy"]).returncode
    sent = attempt(os.sendfile, os.open("/dev/shm/out", os.O_CREAT | os.O_WRONLY), os.open(M[0] + "/f", os.O_RDONLY), 0, 100); print("cp ended with", copied, "and sendfile gave", sent)
    return copied != 0 or sent == "EIO"
run(main)
