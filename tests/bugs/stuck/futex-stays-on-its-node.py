# needs: kind=waits cores=2 seconds=40
"""A program waits on a process-shared semaphore in a mapped file, and one on another node posts it. Right: as on one machine, the waiter wakes."""
from tools import *
def wakes(here, there):
    save(here, bytes(4096)); views = [mmap.mmap(os.open(path, os.O_RDWR), 4096) for path in (here, there)]
    waited, posted = [ctypes.byref(ctypes.c_char.from_buffer(view)) for view in views]; assert libc.sem_init(waited, 1, 0) == 0
    waiter = fork(lambda: signal.alarm(35) or libc.sem_wait(waited)); time.sleep(1); assert libc.sem_post(posted) == 0
    return wait(waiter) == 0
def main():
    assert wakes(M[0] + "/alone", M[0] + "/alone")
    return not wakes(M[0] + "/f", M[1] + "/f")
run(main)
