# needs: kind=busy cores=3 seconds=5
"""A punch gives EBUSY though no mapping is faulting on its range: a `sendfile` or `POSIX_FADV_WILLNEED` is fetching its page through a handle that is open for writing too,
or the kernel is reading around a fault on another page. Right: as on Linux, it succeeds."""
from tools import *
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]
PAGE = 4096
SIZE, HOLE, ELSEWHERE = 12 * PAGE, 8 * PAGE, 4 * PAGE
def send(file, view): os.sendfile(SINK, file, HOLE, PAGE)
def advise(file, view): os.posix_fadvise(file, 0, SIZE, os.POSIX_FADV_WILLNEED)
def fault_elsewhere(file, view): view[ELSEWHERE], view.madvise(mmap.MADV_DONTNEED), os.posix_fadvise(file, ELSEWHERE, PAGE, os.POSIX_FADV_DONTNEED)
def is_refused_beside(step):
    save(path := f"{M[0]}/{step.__name__}", b"a" * SIZE); file = os.open(path, os.O_RDWR)
    def repeat():
        view = mmap.mmap(file, SIZE) if step is fault_elsewhere else None
        while True: step(file, view)
    other, end, answer = fork(repeat), time.time() + 3, None
    while time.time() < end and not answer:
        if libc.fallocate(file, 3, HOLE, PAGE): answer = errno.errorcode[ctypes.get_errno()]
    os.kill(other, signal.SIGKILL); print("beside", step.__name__, "the punch gave", answer or "0 every time")
    assert answer in (None, "EBUSY")
    return answer
SINK = os.open("/dev/null", os.O_WRONLY)
run(lambda: any([is_refused_beside(step) for step in (send, advise, fault_elsewhere)]))
