# needs: cores=2 seconds=15
"""A job takes a `flock`, registers the file with its io_uring, and closes the descriptor, which leaves it the lock. Its node is fenced, and the job
is not killed. Another node takes the lock and syncs a change to the data that it guards, which the job then overwrites, with no error.

Right: the job is killed before its node serves again (P30, P260).

Cause: `uses_of` in machine/src/linux/killer.rs sees only descriptors and mappings, and a process with neither is cleared, though it took the lock.

With CONTROL=1 the job keeps its descriptor."""
from tools import *


def main():
    save(M[0] + "/lock", b""), save(M[0] + "/data", b"none")
    (has_locked, locked), (may_go, go) = os.pipe(), os.pipe()
    def job():
        ring, file = Ring(), os.open(M[0] + "/lock", os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX)
        assert libc.syscall(427, ring.file, 2, struct.pack("i", file), 1) == 0           # IORING_REGISTER_FILES
        if not os.environ.get("CONTROL"): os.close(file)
        os.write(locked, b"."), os.read(may_go, 1), save(M[0] + "/data", b"old!")
    holder = fork(job); os.close(locked); assert os.read(has_locked, 1)
    rival = os.open(M[1] + "/lock", os.O_RDWR)
    assert attempt(fcntl.flock, rival, fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
    gw("fence", "--config", DIR, "node-0").check_returncode(), until(lambda: logged("serving calls again", "node-0"))
    fcntl.flock(rival, fcntl.LOCK_EX), save(M[1] + "/data", b"new!"), os.write(go, b".")
    end, seen = wait(holder), open(M[1] + "/data", "rb").read()
    print(f"the first holder ended with {end}, and the second reads {seen}"); assert end in (0, -signal.SIGKILL)
    return seen == b"old!"


run(main)
