# needs: kind=waits cores=2 seconds=3
"""A program appends through an io_uring with `RWF_APPEND` while another node appends, and gets EAGAIN. Right: as on Linux, every append succeeds."""
from tools import *
def main():
    here, there = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY), os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND)
    def is_refused():
        ring = Ring(); ring.prepare_write(here, b"ours", 0, os.RWF_APPEND), ring.submit()
        result = ring.result(); os.close(ring.file)
        assert result in (4, -errno.EAGAIN)
        return result < 0
    def append():
        while True: os.write(there, b"them")
    other = fork(append); refused = sum(is_refused() for _ in range(100)); os.kill(other, signal.SIGKILL)
    print(refused, "of 100 racing appends gave EAGAIN")
    return refused
run(main)
