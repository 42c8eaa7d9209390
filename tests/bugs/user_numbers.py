"""Each of a range of user numbers in turn takes its whole allowance of record locks."""
from tools import *
def take(name):
    file = os.open(f"{M[0]}/{name}", os.O_RDWR)
    for n in range(10**6):
        if attempt(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2 * n): return
def denies_another_user(first):
    (heard, done), end = os.pipe(), time.time() + 20; save(M[0] + "/victim", b""), os.chmod(M[0] + "/victim", 0o666)
    lock = lambda: int(attempt(fcntl.lockf, os.open(M[1] + "/victim", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB) == "ENOLCK")
    assert wait(fork(lock, 1000)) == 0
    for number in range(first, first + 65536):
        os.close(os.open(f"{M[0]}/{number}", os.O_CREAT, 0o666))
        fork(lambda: (take(number), os.write(done, b"."), time.sleep(100)), number); os.read(heard, 1)
        if (refused := wait(fork(lock, 1000)) == 1) or time.time() > end: break
    print(f"after {number - first + 1} user numbers had taken their allowances, another user's lock was {'refused' if refused else 'granted'}")
    return refused
