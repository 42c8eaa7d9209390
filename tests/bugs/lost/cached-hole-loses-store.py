# needs: kind=waits cores=2 seconds=6
"""A job stores into a hole of a mapped file. Another then takes all of the volume's room, before that page is written back. The store is dropped, and `msync` gives ENOSPC.
Right: its room had been set aside, and it is kept."""
from tools import *
def main():
    frame, filler = [os.open(M[0] + name, os.O_CREAT | os.O_RDWR) for name in ("/frame", "/filler")]; os.ftruncate(frame, 8192)
    view = mmap.mmap(frame, 8192); bring_in(view); view[:3] = b"new"
    for step in 64 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None: pass
    view[4096:4099] = b"new"   # in case the kernel has written the first page back already
    error, kept = attempt(view.flush), open(M[1] + "/frame", "rb").read().count(b"new"); print(f"msync gave {error}, and {kept} of 2 stores are kept")
    assert kept == 2 or error == "ENOSPC"
    return kept < 2
del M[2:]
run(main, "--size", "1G")
