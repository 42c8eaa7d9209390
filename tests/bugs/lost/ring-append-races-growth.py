# needs: kind=busy cores=2 seconds=4
"""A program submits a write with RWF_APPEND through an io_uring just as another node appends, and at once fills the same entry with a write of the same
bytes at the old end. The append overwrites the other node's. Right: both are in the file, or the append fails and changes nothing."""
from tools import *
def waiting():
    """How many of our threads, and of the ring's, have sent a request."""
    return sum(attempt(lambda: open(path).read()) == "request_wait_answer" for path in glob.glob("/proc/self/task/*/wchan"))
def main():
    here, there, ring = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY), os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND), Ring()
    os.write(here, b"head"), os.fchmod(there, 0o600)             # which leaves the lock with node 1
    os.kill(pid("node-0"), signal.SIGSTOP)
    ring.prepare_write(here, b"ours", 0, os.RWF_APPEND), ring.submit(), ring.prepare_write(here, b"ours", 4, 0)
    other = threading.Thread(target=os.write, args=[there, b"them"]); other.start()
    with contextlib.suppress(TimeoutError): until(lambda: waiting() == 2, 0.5)
    time.sleep(0.1), os.kill(pid("node-0"), signal.SIGCONT), other.join()
    result, found = ring.result(), open(M[2] + "/log", "rb").read(); print(f"the append gave {errno.errorcode.get(-result, result)}, and the file has {found}")
    assert result in (4, -errno.EAGAIN) and (b"ours" in found) == (result == 4)
    return b"them" not in found
run(main)
