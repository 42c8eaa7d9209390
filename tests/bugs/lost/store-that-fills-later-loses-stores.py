# needs: kind=waits cores=2 seconds=8
"""A job brings in holes of a mapped frame while the store has room. The store's own disk then fills. The job stores to those pages, does not sync, and ends well. Its stores are lost.
Right: they are kept, or the job gets SIGBUS. With CONTROL=1 the disk keeps its room."""
from full_store import *
SIZE = 4 << 20


def job():
    os.ftruncate(frame := os.open(M[0] + "/frame", os.O_CREAT | os.O_RDWR), SIZE)
    view = mmap.mmap(frame, SIZE); bring_in(view)
    if not os.environ.get("CONTROL"): fill_store()
    view[:] = b"x" * SIZE


def main():
    end, kept = wait(fork(job)), open(M[1] + "/frame", "rb").read().count(b"x")
    print(f"the job ended with {end}, and {kept} of {SIZE} bytes are kept"); assert end in (0, -signal.SIGBUS)
    return end == 0 and kept < SIZE


del M[2:]
run(main, "--size", "1G")
