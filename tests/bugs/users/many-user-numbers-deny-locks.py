"""The allowance of record locks was for each user number. Somebody who had a range of them, as `/etc/subuid` gives, used up the masters' memory,
and another user's first lock was refused. Right: other users are not affected."""
from tools import *
for folder in "upper", "work": os.mkdir("/dev/shm/" + folder)
subprocess.run("mount -t overlay -o lowerdir=/etc,upperdir=/dev/shm/upper,workdir=/dev/shm/work none /etc".split(), check=True)
with open("/etc/subuid", "w") as ranges: ranges.write("1001:100000:65536\n")
def take(name):
    file = os.open(f"{M[0]}/{name}", os.O_RDWR)
    for n in range(10**6):
        if attempt(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2 * n): return
def main():
    (heard, done), end = os.pipe(), time.time() + 20; save(M[0] + "/victim", b""), os.chmod(M[0] + "/victim", 0o666)
    lock = lambda: int(attempt(fcntl.lockf, os.open(M[1] + "/victim", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB) == "ENOLCK")
    assert wait(fork(lock, 1000)) == 0
    for number in range(100000, 165536):
        os.close(os.open(f"{M[0]}/{number}", os.O_CREAT, 0o666))
        fork(lambda: (take(number), os.write(done, b"."), time.sleep(100)), number); os.read(heard, 1)
        if (refused := wait(fork(lock, 1000)) == 1) or time.time() > end: break
    print(f"after {number - 99999} user numbers had taken their allowances, another user's lock was {'refused' if refused else 'granted'}")
    return refused
run(main, "--masters", "1", "--master-memory", "2M")
