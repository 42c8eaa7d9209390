# needs: kind=waits cores=2 seconds=4
"""Two open file descriptions wait for each other's locks, while another thread is about to free one. Linux looks for no deadlock among such locks,
and both waits end. Here one gets EDEADLK. Right: as on Linux, both are granted."""
from tools import *
def trial(top):
    one, two = (os.open(top + "/table", os.O_CREAT | os.O_RDWR) for _ in range(2)); answers = []
    lock = lambda file, kind, byte: attempt(fcntl.fcntl, file, fcntl.F_OFD_SETLKW, struct.pack("hhqqi", kind, 0, byte, 1, 0))
    lock(one, fcntl.F_WRLCK, 0), lock(two, fcntl.F_WRLCK, 1)
    threads = [threading.Thread(target=lambda words=words: answers.append(lock(*words))) for words in ((one, fcntl.F_WRLCK, 1), (two, fcntl.F_WRLCK, 0))]
    for thread in threads: thread.start(), time.sleep(0.3)
    lock(one, fcntl.F_UNLCK, 0), lock(two, fcntl.F_UNLCK, 1), [thread.join() for thread in threads]
    print(top, [answer if isinstance(answer, str) else "granted" for answer in answers])
    return errno.errorcode[errno.EDEADLK] in answers
def main():
    assert not trial(DIR)
    return trial(M[0])
run(main)
