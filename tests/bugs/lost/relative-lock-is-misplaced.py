# needs: kind=busy cores=2 seconds=6
"""Locks are counted from the end of a file that another node has resized, and from the position after appends that race. They cover other bytes
than on Linux. Right: each covers the bytes that it was meant for. Only one from the position after an append that lost a race may give ENOLCK."""
from tools import *
def lock(file, command, kind, whence, start, length):
    answer = attempt(fcntl.fcntl, file, command, struct.pack("hhqqi4x", kind, whence, start, length, 0))
    return answer if isinstance(answer, str) else struct.unpack("hhqqi4x", answer)[:4]
def held(file):
    """The first range that another description holds."""
    return lock(file, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, os.SEEK_SET, 0, 0)
def from_the_end(here, there):
    save(here + "/table", bytes(1100)); mine, theirs, seen = os.open(here + "/table", os.O_RDWR), os.open(there + "/table", os.O_RDWR), []
    for start, length in (-100, 100), (0, -100), (-100, 0), (50, 1), (-900, 10):
        os.ftruncate(mine, 1100), os.ftruncate(theirs, 500)
        seen += [lock(mine, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, os.SEEK_END, start, length), held(theirs)]
        os.ftruncate(mine, 1100), os.ftruncate(theirs, 500)
        seen += [lock(mine, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, os.SEEK_END, start, length), held(theirs)]
        lock(mine, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, os.SEEK_SET, 0, 0)
    lock(theirs, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, os.SEEK_SET, 499, 1), os.ftruncate(mine, 1100), os.ftruncate(theirs, 500)
    seen.append(lock(mine, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, os.SEEK_END, -1, 1))
    os.lseek(mine, 300, os.SEEK_SET), os.lockf(mine, os.F_TLOCK, 20)
    return seen + [held(theirs)]
def from_the_position(node):
    log, witness, refused = os.open(M[node] + "/log", os.O_WRONLY | os.O_APPEND), os.open(M[node] + "/log", os.O_RDONLY), 0
    for number in range(300):
        record = b"%d %7d\n" % (node, number); os.write(log, record)
        answer = lock(log, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, os.SEEK_CUR, -10, 10); refused += answer == "ENOLCK"
        if answer == "ENOLCK": continue
        place = os.lseek(log, 0, os.SEEK_CUR) - 10
        if answer == "EAGAIN" or os.pread(witness, 10, place) != record: return 1
        assert lock(witness, fcntl.F_OFD_GETLK, fcntl.F_RDLCK, os.SEEK_SET, place, 10) == (fcntl.F_WRLCK, os.SEEK_SET, place, 10)
        lock(log, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, os.SEEK_SET, 0, 0)
    print(f"node {node}: {refused} of 300 locks from the position were refused")
def after_a_pwrite():
    """It appends, but leaves a wrong position as it is."""
    save(M[0] + "/mixed", b""); log, witness = os.open(M[0] + "/mixed", os.O_WRONLY | os.O_APPEND), os.open(M[0] + "/mixed", os.O_RDONLY)
    def append_for_ever(file):
        while True: os.write(file, b"rival\n")
    rival = fork(lambda: append_for_ever(os.open(M[1] + "/mixed", os.O_WRONLY | os.O_APPEND)))
    is_refused, end = lambda: lock(log, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, os.SEEK_CUR, -5, 5) == "ENOLCK", time.time() + 5
    while os.write(log, b"mine\n") and not is_refused() and time.time() < end: pass
    os.kill(rival, signal.SIGKILL), wait(rival)
    if not is_refused(): return print("no append lost a race")
    os.fstat(log), os.pwrite(log, b"more\n", 0), os.pwrite(log, b"more\n", 0); refused = is_refused(); print("after a pwrite the lock is still refused:", refused)
    return not refused
def main():
    right, seen = from_the_end(DIR, DIR), from_the_end(M[0], M[1]); print(f"on Linux: {right}\nhere:     {seen}")
    save(M[0] + "/log", b""); ends = [wait(child) for child in [fork(lambda: from_the_position(node)) for node in (0, 1)]]
    assert set(ends) <= {0, 1}
    # An append that meets no rival sets the position right again.
    log = os.open(M[0] + "/log", os.O_WRONLY | os.O_APPEND); os.write(log, b"first"), os.write(log, b"again"), os.lockf(log, os.F_TLOCK, -5)
    return after_a_pwrite() or seen != right or any(ends)
run(main)
