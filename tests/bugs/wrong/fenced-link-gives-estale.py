# needs: kind=waits cores=2 seconds=15
"""A file that a node has open is deleted and freed while that node is fenced. Every call through the handle then gives EIO, except a `linkat`,
which gives ESTALE each time. Right: EIO, or the ENOENT that Linux gives for a file with no links."""
from tools import *


def main():
    save(M[0] + "/frame", b"x"); file = os.open(M[1] + "/frame", os.O_RDONLY)
    os.kill(pid("node-1"), signal.SIGSTOP), os.unlink(M[0] + "/frame")
    until(lambda: logged("member removed")), time.sleep(3), os.kill(pid("node-1"), signal.SIGCONT)
    until(lambda: len(logged("joined", "node-1")) > 1)
    assert libc.linkat(file, b"", -100, (M[1] + "/again").encode(), 0x1000) == -1   # AT_EMPTY_PATH
    answer = errno.errorcode[ctypes.get_errno()]
    print(f"the link gives {answer}, and a read {attempt(os.pread, file, 1, 0)}")
    assert answer in ("EIO", "ENOENT", "ESTALE")
    return answer == "ESTALE"


del M[2:]
run(main)
