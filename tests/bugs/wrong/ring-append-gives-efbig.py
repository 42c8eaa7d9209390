# needs: kind=waits cores=2 seconds=5
"""A node without its lease hides its files' ends, so an RWF_APPEND write through an io_uring comes with an offset of 2^62, and gives EFBIG.
Right: it is appended, or gives EAGAIN like any other write in doubt, and is appended at the next try."""
from proofs import *
def main():
    log = os.open(M[0] + "/log", os.O_CREAT | os.O_RDWR); os.write(log, b"one\n"), os.fsync(log)
    def append():
        ring = Ring(); ring.prepare_write(log, b"two\n", 0, os.RWF_APPEND), ring.submit()
        result = ring.result(); print("the append gave", errno.errorcode.get(-result, result))
        return result
    expect_no_proof(), os.kill(pid("store"), signal.SIGSTOP), threading.Timer(4, os.kill, (pid("store"), signal.SIGCONT)).start(), time.sleep(3.8)
    if (result := append()) == -errno.EFBIG: return True
    assert (append() if result == -errno.EAGAIN else result) == 4 and open(M[1] + "/log").read() == "one\ntwo\n"
    return False
run_unbridged(main)
