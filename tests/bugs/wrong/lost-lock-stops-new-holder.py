# needs: kind=waits cores=2 seconds=4
"""A supervisor opens a lock file, hands it to a worker, and closes it. The worker takes the `flock`, and the node is fenced. The supervisor starts a second worker, which
opens the file itself and is granted the lock. All its changes give EIO, though neither it nor any ancestor has the broken handle. So do those of an unrelated
program that opened the file, with no lock, in a thread that has ended. Right: both work. With `control`, the first worker takes no lock."""
from tools import *
def change(who): outcome = attempt(save, M[0] + "/data", b"x"); print(who, "got", outcome); return 77 if outcome else 0
def hold(file):
    # The argument `control` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/lost-lock-stops-new-holder.md covers the bug.
    if not sys.argv[1:]: fcntl.flock(file, fcntl.LOCK_EX)
    open("/dev/shm/held", "w"); time.sleep(999)
def second(): fcntl.flock(os.open(M[0] + "/lock", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB); return change("the rightful holder")
def supervise():
    file = os.open(M[0] + "/lock", os.O_RDWR); fork(lambda: hold(file)); os.close(file); until(lambda: os.path.exists("/dev/shm/held"))
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    end = wait(fork(second)); sys.stdout.flush(); open("/dev/shm/done%d" % end, "w"); time.sleep(999)
def unrelated():
    opener = threading.Thread(target=os.open, args=(M[0] + "/lock", os.O_RDONLY)); opener.start(), opener.join(), time.sleep(0.1)
    return change("the unrelated program")
def main():
    save(M[1] + "/lock", b""); fork(supervise); until(lambda: glob.glob("/dev/shm/done*"))
    return wait(fork(unrelated)) != 0 or not os.path.exists("/dev/shm/done0")
run(main)
