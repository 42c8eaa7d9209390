# needs: kind=waits cores=4 seconds=5
"""Somebody is given a range of user numbers in `/etc/subuid` after the node has mounted. Each number got an allowance of record locks of its own, so that together
they could use up the masters' memory. Right: within seconds, they all share one."""
from tools import *
for folder in "upper", "work": os.mkdir("/dev/shm/" + folder)
subprocess.run("mount -t overlay -o lowerdir=/etc,upperdir=/dev/shm/upper,workdir=/dev/shm/work none /etc".split(), check=True)
FIRST = 2_000_000_000    # far above the ranges that a machine gives out by itself
def take(number, most):
    """Has that user take locks and keep them. Returns how many were granted."""
    os.close(os.open(f"{M[0]}/{number}", os.O_CREAT, 0o666)); heard, done = os.pipe()
    def work():
        file = os.open(f"{M[0]}/{number}", os.O_RDWR)
        count = next((n for n in range(most) if attempt(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2 * n)), most)
        os.write(done, b"%d" % count), time.sleep(100)
    return fork(work, number), int(os.read(heard, 20))
def main():
    with open("/etc/subuid", "w") as ranges: ranges.write(f"1001:{FIRST}:65536\n")
    end, is_shared = time.time() + 15, False
    while not is_shared and time.time() < end:
        (first, all_of_them), (second, more) = take(FIRST + 1, 10**6), take(FIRST + 2, 1)
        is_shared = all_of_them > 0 and more == 0
        signal_all([first, second], signal.SIGKILL), wait(first), wait(second)
    print(f"one number took {all_of_them} locks, and the next was {'refused' if is_shared else 'granted one more'}")
    assert take(1000, 1)[1] == 1
    return not is_shared
del M[1:]
run(main, "--masters", "1", "--master-memory", "2M")
