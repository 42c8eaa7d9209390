# needs: kind=waits cores=2 seconds=8
"""A job brings in 8 MiB of holes of a mapped file, which may be hot. Another node then takes all of the volume's room, and the job fills its pages. Its stores are dropped, and `msync` gives ENOSPC.
Right: their room had been set aside, and they are kept."""
from tools import *
SIZE = 8 << 20
def main():
    views, filler = {}, os.open(M[1] + "/filler", os.O_CREAT | os.O_WRONLY)
    for name in "/frame", "/hot":
        frame = os.open(M[0] + name, os.O_CREAT | os.O_RDWR); os.ftruncate(frame, SIZE)
        if name == "/hot":
            for each in [frame, os.open(M[1] + name, os.O_RDWR)] * 4: os.utime(each)
        views[name] = mmap.mmap(frame, SIZE); bring_in(views[name])
    for step in 64 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None: pass
    def job(view): view[:] = b"x" * SIZE; return attempt(view.flush) is not None
    lost = []
    for name, view in views.items():
        end, kept = wait(fork(lambda: job(view))), open(M[1] + name, "rb").read().count(b"x"); print(f"{name}: the job ended with {end}, and {kept} of {SIZE} bytes are kept")
        # If a hot file cools, its pages go, and come again only if there is room.
        if kept < SIZE and not (name == "/hot" and end == -signal.SIGBUS): lost.append(name)
    return lost
del M[2:]
run(main, "--size", "1G")
