# needs: kind=waits cores=2 seconds=8
"""A program's wait for a lock is interrupted, and returns before the master has heard of that. A program on another node then waits for the
first one's lock, and is told of a deadlock that no longer exists. Right: it waits, and gets the lock."""
from tools import *
from slow_link import delay
def main():
    save(M[0] + "/locks", b""); (heard, tell), (told, answer) = os.pipe(), os.pipe()
    lock = lambda file, byte: libc.fcntl(file, fcntl.F_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, byte, 1, 0)) and errno.errorcode[ctypes.get_errno()]
    def interrupted():
        file = os.open(M[0] + "/locks", os.O_RDWR); signal.signal(signal.SIGALRM, lambda *_: None)
        for _ in range(3):
            assert not lock(file, 0); os.write(tell, b"."), os.read(told, 1)
            signal.setitimer(signal.ITIMER_REAL, 0.4, 0.1); assert lock(file, 1) == "EINTR"
            signal.setitimer(signal.ITIMER_REAL, 0), os.write(tell, b"."), time.sleep(0.3), fcntl.lockf(file, fcntl.LOCK_UN), os.read(told, 1)
    file, answers = os.open(M[1] + "/locks", os.O_RDWR), []
    assert not lock(file, 1)
    delay(open(f"{DIR}/run/node-0.ip").read().strip(), 0.02)
    child = fork(interrupted); os.close(tell)
    for _ in range(3):
        assert os.read(heard, 1) and os.write(answer, b".") and os.read(heard, 1)
        answers.append(lock(file, 0)), fcntl.lockf(file, fcntl.LOCK_UN, 1, 0), os.write(answer, b".")
    print("the waits gave", answers)
    assert wait(child) == 0 and set(answers) <= {0, errno.errorcode[errno.EDEADLK]}
    return any(answers)
del M[2:]
run(main)
