# needs: kind=waits cores=2 seconds=4
"""A program submits a write through an io_uring, and clears the entry, as it may. The write is at an old end of the file, where another node has since
added bytes. The daemon could not tell it from an append, and gave EAGAIN. Right: as on Linux, it succeeds."""
from tools import *
def main():
    here, there, ring = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY), os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND), Ring()
    os.write(here, b"head"), os.write(there, b"them")
    os.kill(pid("node-0"), signal.SIGSTOP)
    ring.prepare_write(here, b"ours", 4, 0), ring.submit(); ring.entry[:] = bytes(64)
    os.kill(pid("node-0"), signal.SIGCONT)
    result = ring.result(); print("the write gave", errno.errorcode.get(-result, result))
    assert result in (4, -errno.EAGAIN)
    return result < 0
run(main)
