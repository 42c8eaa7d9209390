# needs: kind=waits cores=4 seconds=4
"""A program has synced its stores, and still has the file mapped when the node crashes and is started again.
Nothing is lost, but the file's next `fsync` gives EIO. Right: it succeeds."""
from tools import *
def main():
    save(M[0] + "/table", b"old"); view = mmap.mmap(os.open(M[0] + "/table", os.O_RDWR), 3); view[:] = b"new"; view.flush()
    os.kill(pid("node-0"), signal.SIGKILL); until(lambda: logged("member removed", "master")); start()
    file = os.open(M[0] + "/table", os.O_RDONLY); error = attempt(os.fsync, file)
    assert os.read(file, 3) == b"new" and error in (None, "EIO")
    return error
del M[2:]
run(main, "--size", "1G")
