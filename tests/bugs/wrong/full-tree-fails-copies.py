# needs: kind=waits cores=2 seconds=15
"""A show is at its quota. A program opens a sparse frame with `O_RDWR`, and only reads it: `sendfile` gives EDQUOT, and a private or read-only mapping gives SIGBUS.
It is the same on a full store. Right (P373, P53): they all read the frame. With CONTROL=1 there is room."""
from full_store import *
from limits import *
SIZE = 2 << 20


def copied(copy):
    def read(frame):
        target, done = os.open("/dev/shm/copy", os.O_CREAT | os.O_TRUNC | os.O_WRONLY), 0
        while done < SIZE: done += copy(frame, target, SIZE - done)
        return contents("/dev/shm/copy")
    return read


def fails_readers(frame):
    ways = {"sendfile": copied(lambda frame, target, count: os.sendfile(target, frame, None, count)),
            "a private mapping": lambda frame: mmap.mmap(frame, SIZE, mmap.MAP_PRIVATE)[:],
            "a read-only mapping": lambda frame: mmap.mmap(frame, SIZE, prot=mmap.PROT_READ)[:]}
    ends = {way: wait(fork(lambda: attempt(read, os.open(M[0] + frame, os.O_RDWR)) != bytes(SIZE))) for way, read in ways.items()}
    print(frame, ends); assert set(ends.values()) <= {0, 1, KILLED_BY_A_FAULT}
    return any(ends.values())


def main():
    frame = make_show("/show", "4M", SIZE)
    save(M[0] + "/frame", b""), os.truncate(M[0] + "/frame", SIZE)
    if not os.environ.get("CONTROL"): fill_show("/show"), fill_store()
    return any([fails_readers(frame), fails_readers("/frame")])


del M[2:]
run(main, "--size", "1G")
