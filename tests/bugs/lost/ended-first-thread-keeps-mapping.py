# needs: kind=waits cores=2 seconds=4
"""A program locks a file and maps it, and leaves the work to a second thread: its first calls `pthread_exit`. Its node is fenced, and another node takes the lock
and writes. Once a bystander has mapped the file, the old holder's store succeeds, and replaces the new holder's synced data.
Right: its mapping gives SIGBUS. With `control`, the first thread stays."""
from tools import *
def hold():
    file = os.open(M[0] + "/f", os.O_RDWR); fcntl.lockf(file, fcntl.LOCK_EX); view = mmap.mmap(file, 4096)
    def work(): open("/dev/shm/held", "w"); until(lambda: os.path.exists("/dev/shm/go")); view[:3] = b"old"; os._exit(0)
    threading.Thread(target=work).start()
    # The argument `control` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/ended-first-thread-keeps-mapping.md covers the bug.
    time.sleep(999) if sys.argv[1:] else libc.syscall(60, 0)   # exit, of this thread alone
def look():
    view = mmap.mmap(os.open(M[0] + "/f", os.O_RDWR), 4096); assert view[:3] == b"new"; open("/dev/shm/go", "w"); time.sleep(1)
def main():
    save(M[1] + "/f", bytes(4096)); holder = fork(hold); until(lambda: os.path.exists("/dev/shm/held"))
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    rival = os.open(M[1] + "/f", os.O_RDWR); fcntl.lockf(rival, fcntl.LOCK_EX | fcntl.LOCK_NB); os.write(rival, b"new"); os.fsync(rival)
    looked = wait(fork(look)); open("/dev/shm/go", "w"); stored = wait(holder); found = os.pread(rival, 3, 0)
    print("the bystander ended with", looked, "and the old holder with", stored, "; the new holder reads", found)
    return found == b"old"
run(main)
