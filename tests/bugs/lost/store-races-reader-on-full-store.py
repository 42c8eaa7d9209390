# needs: kind=waits cores=2 seconds=20
"""The store's own disk is full. One job copies a sparse frame with `sendfile`, and another on its node fills a mapping of it. Some stores land in the reader's pages, and are lost. `msync` says so.
Right (P53): each store faults, or is kept. With CONTROL=1 nobody copies."""
from full_store import *
SIZE, STEP = 16 << 20, 4096


def main() -> bool:
    save(M[0] + "/frame", b""), os.truncate(M[0] + "/frame", SIZE), save("/dev/shm/dot", b"x"), fill_store()
    place, stored = mmap.mmap(-1, 8), set()

    def copy() -> None:
        frame, target = os.open(M[0] + "/frame", os.O_RDONLY), os.open("/dev/shm/copy", os.O_CREAT | os.O_WRONLY)
        while not os.environ.get("CONTROL"): os.lseek(target, 0, os.SEEK_SET), attempt(os.sendfile, target, frame, struct.unpack("q", place)[0], 1 << 20)

    copier, view = fork(copy), mmap.mmap(os.open(M[0] + "/frame", os.O_RDWR), SIZE)
    dot, end, at = os.open("/dev/shm/dot", os.O_RDONLY), time.time() + 12, 0
    # A `read` stores, so that a refusal is `EFAULT` and no signal.
    while time.time() < end and len(stored) < 8:
        struct.pack_into("q", place, 0, at := (at + STEP) % SIZE)
        if attempt(os.preadv, dot, [memoryview(view)[at:at + 1]], 0) == 1: stored.add(at)
    os.kill(copier, signal.SIGKILL), wait(copier)
    error, found = attempt(view.flush), open(M[1] + "/frame", "rb").read()
    lost = [at for at in stored if found[at:at + 1] != b"x"]
    print(f"{len(lost)} of {len(stored)} stores are lost, and msync gives {error}"); assert error or not lost
    return bool(lost)


del M[2:]
run(main, "--size", "1G")
