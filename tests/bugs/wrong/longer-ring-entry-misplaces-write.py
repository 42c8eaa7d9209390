# needs: kind=waits cores=2 seconds=3
"""A program writes zeros through an io_uring at the end of a file, just as another node appends, and fills the entry in again with a longer append
of zeros. That cannot be the write's own entry, but the write was appended. Right: it goes to its offset, or fails."""
from tools import *
def main():
    here, there, ring = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY), os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND), Ring()
    first = Ring(); first.prepare_write(here, b"head", 0, 0), first.submit(), first.result(); first.entry[:] = bytes(64)      # A mount's first also polls.
    os.fchmod(there, 0o600)                                      # which leaves the lock with node 1
    os.kill(pid("node-0"), signal.SIGSTOP)
    ring.prepare_write(here, bytes(512), 4, 0), ring.submit(), ring.prepare_write(here, bytes(8192), 0, os.RWF_APPEND)
    other = threading.Thread(target=os.write, args=[there, b"them"]); other.start()
    time.sleep(0.3), os.kill(pid("node-0"), signal.SIGCONT), other.join()
    result, found = ring.result(), open(M[2] + "/log", "rb").read(); print(f"the write gave {errno.errorcode.get(-result, result)}, and the file begins with {found[:12]}")
    assert result in (512, -errno.EAGAIN)
    return result > 0 and found[4:516] != bytes(512)
run(main)
