# needs: kind=waits cores=2 seconds=4
"""A service starts as root, takes a `flock`, forks into the background and gives up root, as daemons do. Its node is fenced, and another node takes the lock.
The service goes on changing what the lock guards. Right: it gets EIO. With `control`, it stays root."""
from tools import *
def serve():
    fcntl.flock(os.open(M[0] + "/lock", os.O_RDWR), fcntl.LOCK_EX)
    if os.fork(): return
    # The argument `control` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/daemon-escapes-lost-lock.md covers the bug.
    if not sys.argv[1:]: os.setuid(1001)
    until(lambda: os.path.exists("/dev/shm/go")); os.write(answer, str(attempt(save, M[0] + "/data", b"old")).encode())
def main():
    save(M[1] + "/lock", b""), save(M[1] + "/data", b"..."), os.chmod(M[1] + "/data", 0o666); assert wait(fork(serve)) == 0
    rival = os.open(M[1] + "/lock", os.O_RDWR); assert attempt(fcntl.flock, rival, fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    fcntl.flock(rival, fcntl.LOCK_EX); save(M[1] + "/data", b"new"); open("/dev/shm/go", "w")
    print("the old holder's error:", os.read(answers, 99)); return open(M[1] + "/data").read() == "old"
answers, answer = os.pipe()
run(main)
