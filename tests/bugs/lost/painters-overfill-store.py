# needs: kind=busy cores=4 seconds=15
"""Jobs on four nodes paint sparse frames until the store's own disk is full. Each gets SIGBUS, but has lost megabytes that it had stored before: every node had promised the same room.
A job that has read its holes also loses its stores if a `write` takes that room first. Right (P53): every store that a program has made is kept, unless something else fills that disk."""
from full_store import *
SIZE, ROOM, STEP = 400 << 20, 300 << 20, 4096


def leave_room():
    host = os.statvfs(HOST); resize_host((host.f_blocks - host.f_bfree) * host.f_frsize + ROOM)
    until(lambda: attempt(save, tempfile.mktemp(dir=M[0]), bytes(1 << 20)) is None), time.sleep(1.5)


def loses_stores(names, read_bytes, meanwhile):
    """Each job first reads so much of its frame, and then paints it from the start."""
    progress = mmap.mmap(-1, 8 * len(names))
    def job(node, name):
        os.ftruncate(frame := os.open(M[node] + name, os.O_CREAT | os.O_RDWR), SIZE)
        view = mmap.mmap(frame, SIZE); assert not any(view[:read_bytes:STEP])
        os.kill(os.getpid(), signal.SIGSTOP)
        for at in range(0, SIZE, STEP): view[at:at + STEP] = b"x" * STEP; struct.pack_into("q", progress, 8 * node, at + STEP)
    jobs = [fork(lambda: job(node, name)) for node, name in enumerate(names)]
    for child in jobs: assert os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1])
    meanwhile(), signal_all(jobs, signal.SIGCONT)
    assert [wait(child) for child in jobs] == [-signal.SIGBUS] * len(jobs)
    stored = struct.unpack(f"{len(names)}q", progress)
    kept = tuple(open(M[node - 1] + name, "rb").read(stored[node]).count(b"x") for node, name in enumerate(names))
    print(f"{names}: stored {stored}, kept {kept}")
    return kept != stored


def write_until_full():
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY)
    while (written := attempt(os.write, filler, b"f" * (1 << 20))) != "ENOSPC": assert written in range(1, (1 << 20) + 1), written
    os.fsync(filler), os.close(filler)


def main():
    leave_room()
    among_painters = loses_stores([f"/frame-{node}" for node in range(len(M))], 0, lambda: None)
    leave_room()
    return loses_stores(["/read-first"], 2 << 20, write_until_full) or among_painters


run(main)
