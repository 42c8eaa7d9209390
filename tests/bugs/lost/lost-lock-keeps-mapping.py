# needs: kind=waits cores=2 seconds=8
"""A program locks a file and maps it. Its node is fenced, and another node takes the lock and writes. Another program on the first node reads the file,
which puts its pages back into the kernel's cache. The old holder's mapping uses those, and its stores overwrite the new holder's synced data.
Right: a handle that has lost its lock gives EIO, and its mappings SIGBUS, whatever others do. They can read the file, and map it if no such mapping is left."""
from tools import *
SHOWN = 77
def bystander(path):
    """Opens the file now, and returns a way to have it mapped and read. It ends with the script."""
    (orders, order), (answers, answer) = os.pipe(), os.pipe()
    def serve():
        file = os.open(path, os.O_RDONLY); os.write(answer, b".")
        def load():
            with mmap.mmap(file, 4096, access=mmap.ACCESS_READ) as view: return view[:3] != b"new"
        while os.read(orders, 1): os.write(answer, b"%d" % wait(fork(load)))
    fork(serve), os.read(answers, 1)
    return lambda: os.write(order, b".") and int(os.read(answers, 8))
def hold(load_f, load_g):
    f = os.open(M[0] + "/f", os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX); view = mmap.mmap(f, 4096); assert view[:3] == b"..."
    g = os.open(M[0] + "/g", os.O_RDONLY); fcntl.flock(g, fcntl.LOCK_SH)
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    rival = os.open(M[1] + "/f", os.O_RDWR); fcntl.lockf(rival, fcntl.LOCK_EX | fcntl.LOCK_NB); os.write(rival, b"new"); os.fsync(rival)
    save(M[1] + "/g", b"new")
    assert attempt(os.pread, f, 3, 0) == attempt(os.pread, g, 3, 0) == "EIO"
    def store(): view[:3] = b"old"
    for _ in range(6):                                           # until the files are no longer contended
        for name in "fg": assert subprocess.check_output(["cat", f"{M[0]}/{name}"])[:3] == b"new"
        assert load_f() in (0, -signal.SIGBUS) and load_g() == 0
        stored, read = wait(fork(store)), attempt(os.pread, g, 3, 0)
        if (stored, read) != (-signal.SIGBUS, "EIO"):
            print(f"the store ended with {stored}, the read gave {read}, and the new holder reads {os.pread(rival, 3, 0)}"); sys.stdout.flush(); return SHOWN
        time.sleep(0.5)
    view.close(); assert load_f() == 0 and os.pread(rival, 3, 0) == b"new"
    view = mmap.mmap(f, 4096)                                    # nor may a new mapping use what the bystander has just read
    return 0 if wait(fork(store)) == -signal.SIGBUS else SHOWN
def main():
    for name in "fg": save(f"{M[1]}/{name}", b"." * 4096)
    loads = [bystander(f"{M[0]}/{name}") for name in "fg"]
    end = wait(fork(lambda: hold(*loads))); assert end in (0, SHOWN)
    return end == SHOWN
run(main)
