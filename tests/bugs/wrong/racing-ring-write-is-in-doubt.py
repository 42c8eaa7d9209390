# needs: kind=busy cores=2 seconds=3
"""A program writes through an io_uring at the end of a file, just as another node appends. If its entry was at once filled in
with an append of the same bytes, it was appended. Right: it goes to its offset, or is refused."""
from tools import *
def race(name, is_used_again):
    here, there, ring = os.open(M[0] + name, os.O_CREAT | os.O_WRONLY), os.open(M[1] + name, os.O_WRONLY | os.O_APPEND), Ring()
    os.write(here, b"head"), os.fchmod(there, 0o600)             # which leaves the lock with node 1
    os.kill(pid("node-0"), signal.SIGSTOP)
    ring.prepare_write(here, b"ours", 4, 0), ring.submit()
    if is_used_again: ring.prepare_write(here, b"ours", 0, os.RWF_APPEND)
    other = threading.Thread(target=os.write, args=[there, b"them"]); other.start()
    time.sleep(0.3), os.kill(pid("node-0"), signal.SIGCONT), other.join()
    result, found = ring.result(), open(M[2] + name, "rb").read(); print(f"the write gave {errno.errorcode.get(-result, result)}, and the file has {found}")
    assert result in (4, -errno.EAGAIN) and (b"ours" in found) == (result == 4)
    return result > 0 and not found.startswith(b"headours")
run(lambda: any([race("/intact", False), race("/used-again", True)]))
