"""A program submits a write with RWF_APPEND through an io_uring just as another node appends, and at once fills the same entry with a write of the same
bytes at the old end. The append overwrites the other node's. Right: both are in the file, or the append fails and changes nothing."""
from tools import *
def main():
    there = os.open(M[1] + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND); here, ring = os.open(M[0] + "/log", os.O_WRONLY), Ring()
    os.write(there, b"head"), os.kill(pid("node-0"), signal.SIGSTOP)
    ring.prepare_write(here, b"ours", 0, os.RWF_APPEND), ring.submit(), ring.prepare_write(here, b"ours", 4, 0)
    other = threading.Thread(target=os.write, args=[there, b"them"]); other.start(), time.sleep(0.2)        # it waits to tell node 0
    os.kill(pid("node-0"), signal.SIGCONT), other.join()
    result, found = ring.result(), open(M[2] + "/log", "rb").read(); print(f"the append gave {errno.errorcode.get(-result, result)}, and the file has {found}")
    assert result in (4, -errno.EAGAIN) and (b"ours" in found) == (result == 4)
    return b"them" not in found
run(main)
