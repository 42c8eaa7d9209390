# needs: kind=waits cores=2 seconds=12
"""A program waits for a process-shared mutex that inherits priority, in a mapped file, and one on another node unlocks it. Right: as on one machine, the waiter gets it."""
from tools import *
def wakes(here, there):
    save(here, bytes(4096)); views = [mmap.mmap(os.open(path, os.O_RDWR), 4096) for path in (here, there)]
    waited, held = [ctypes.byref(ctypes.c_char.from_buffer(view)) for view in views]; kind = ctypes.create_string_buffer(8)
    assert not any([libc.pthread_mutexattr_setpshared(kind, 1), libc.pthread_mutexattr_setprotocol(kind, 1), libc.pthread_mutex_init(held, kind), libc.pthread_mutex_lock(held)])
    waiter = fork(lambda: signal.alarm(10) or libc.pthread_mutex_lock(waited)); time.sleep(1); assert libc.pthread_mutex_unlock(held) == 0
    return wait(waiter) == 0
def main():
    assert wakes(M[0] + "/alone", M[0] + "/alone")
    return not wakes(M[0] + "/f", M[1] + "/f")
del M[2:]
run(main, "--size", "1G")
