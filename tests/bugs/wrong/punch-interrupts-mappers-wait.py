# needs: kind=waits cores=2 seconds=12
"""A process maps a file writable, and only waits in `epoll_wait`. Another reads the file while a third punches it, so the first is detained.
Right: its wait does not give `EINTR`, since it was sent no signal."""
from tools import *
import select
SIZE = 16 << 20
def main():
    save(path := M[0] + "/file", b""), os.truncate(path, SIZE); file = os.open(path, os.O_RDWR)
    def sleep():
        view, poller = mmap.mmap(file, SIZE), select.epoll()
        assert libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(16), 1, -1) == -1
        return ctypes.get_errno()
    def read():
        while True: open(path, "rb").read()
    sleeper, _, end = fork(sleep), fork(read), time.time() + 10
    while time.time() < end:
        assert libc.fallocate(file, 3, ctypes.c_long(0), ctypes.c_long(SIZE)) == 0
        if (ended := os.waitpid(sleeper, os.WNOHANG))[0]:
            assert os.waitstatus_to_exitcode(ended[1]) == errno.EINTR
            return True
del M[1:]
run(main)
