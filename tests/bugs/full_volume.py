"""A volume with no room at all, not even in the reserve that faults on holes may borrow from."""
from tools import *

FRAME_BYTES = 32 << 20


def spend_the_reserve() -> int:
    """Fills the volume with `/filler`, and the reserve with the start of a sparse `/frame`. Returns a handle of the frame."""
    frame, filler = [os.open(M[0] + name, os.O_CREAT | os.O_RDWR) for name in ("/frame", "/filler")]
    os.ftruncate(frame, FRAME_BYTES)
    for step in 64 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None:
            pass
    os.close(filler)

    def paint() -> None:
        mmap.mmap(frame, FRAME_BYTES)[:] = b"x" * FRAME_BYTES

    assert wait(fork(paint)) == -signal.SIGBUS
    return frame
