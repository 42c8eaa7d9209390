# needs: kind=waits cores=2 seconds=4
"""A program has an idle handle, never mapped, that lost a lock in a fencing. A user with no right to that file makes the list of its own mappings longer
than 16 MiB, with a local file. Every other program that maps the file on that node is now killed by SIGBUS.
Right: a user with no rights fails no other user's call. With `control`, the user makes few mappings."""
from tools import *
def hold(): fcntl.flock(os.open(M[0] + "/f", os.O_RDWR), fcntl.LOCK_SH); open("/dev/shm/held", "w"); time.sleep(999)
def bloat():
    os.chdir("/dev/shm")
    for _ in range(15): os.mkdir("x" * 250); os.chdir("x" * 250)
    save("own", b"x"); file = os.open("own", os.O_RDONLY)
    # The argument `control` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/long-maps-deny-others-pages.md covers the bug.
    for _ in range(5 if sys.argv[1:] else 5000): libc.mmap(None, 4096, 1, 1, file, 0)
    open("/dev/shm/bloated", "w"); time.sleep(999)
def load(): return mmap.mmap(os.open(M[0] + "/f", os.O_RDONLY), 4096, access=mmap.ACCESS_READ)[0] != 0
def main():
    save(M[1] + "/f", bytes(4096)); os.chmod(M[1] + "/f", 0o600); fork(hold), fork(bloat, 1001)
    until(lambda: os.path.exists("/dev/shm/held") and os.path.exists("/dev/shm/bloated"))
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    end = wait(fork(load)); print("root's reader ended with", end); assert end in (0, -signal.SIGBUS)
    return end != 0
run(main)
