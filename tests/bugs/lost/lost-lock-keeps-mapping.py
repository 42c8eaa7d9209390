# needs: kind=waits cores=2 seconds=8
"""A program locks a file and maps it. Its node is fenced, and another node takes the lock and writes. Another program on the first node reads the file,
which puts its pages back into the kernel's cache. The old holder's mapping uses those, and its stores overwrite the new holder's synced data.
Right: the holder is killed first. The others can read and map the file. A process that only shares the handle of a record lock lives, and gets EIO through it."""
from holders import *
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
def hold(f):
    fcntl.lockf(f, fcntl.LOCK_EX); view = mmap.mmap(f, 4096); assert view[:3] == b"..."
    fcntl.flock(os.open(M[0] + "/g", os.O_RDONLY), fcntl.LOCK_SH), mark("held"), marker("go")
    view[:3] = b"old"
def main():
    for name in "fg": save(f"{M[1]}/{name}", b"." * 4096)
    loads = [bystander(f"{M[0]}/{name}") for name in "fg"]
    f = os.open(M[0] + "/f", os.O_RDWR); holder = fork(lambda: hold(f)); marker("held"), lose_locks()
    rival = os.open(M[1] + "/f", os.O_RDWR); fcntl.lockf(rival, fcntl.LOCK_EX | fcntl.LOCK_NB); os.write(rival, b"new"); os.fsync(rival)
    save(M[1] + "/g", b"new")
    for _ in range(6):                                           # until the files are no longer contended
        for name in "fg": assert subprocess.check_output(["cat", f"{M[0]}/{name}"])[:3] == b"new"
        assert [load() for load in loads] == [0, 0] and attempt(os.pread, f, 3, 0) == attempt(os.pwrite, f, b"old", 0) == "EIO"
        time.sleep(0.5)
    mark("go"); end = wait(holder); print(f"the holder ended with {end}, and the new one reads {(found := os.pread(rival, 3, 0))}")
    return end != -signal.SIGKILL or found != b"new"
run(main)
