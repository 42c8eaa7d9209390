# needs: kind=waits cores=2 seconds=40
"""A job waits in `sem_timedwait` on a semaphore in a mapped file, and is suspended and resumed. Another node posts the semaphore, and the job sleeps on.
Right (P19): it wakes, as it does for a post on its own node, and with CONTROL=1, which leaves out the suspension."""
from tools import *
def wakes(here, there):
    save(here, bytes(4096)); views = [mmap.mmap(os.open(path, os.O_RDWR), 4096) for path in (here, there)]
    waited, posted = [ctypes.byref(ctypes.c_char.from_buffer(view)) for view in views]; assert libc.sem_init(waited, 1, 0) == 0
    waiter = fork(lambda: signal.alarm(35) or libc.sem_timedwait(waited, struct.pack("qq", int(time.time()) + 3600, 0)))
    is_asleep = lambda: "futex" in open(f"/proc/{waiter}/wchan").read()
    until(is_asleep)
    if not os.environ.get("CONTROL"): os.kill(waiter, signal.SIGSTOP), os.waitpid(waiter, os.WUNTRACED), os.kill(waiter, signal.SIGCONT), until(is_asleep)
    print("the waiter is in system call", open(f"/proc/{waiter}/syscall").read().split()[0]); assert libc.sem_post(posted) == 0
    return wait(waiter) == 0
def main():
    assert wakes(M[0] + "/alone", M[0] + "/alone")
    return not wakes(M[0] + "/f", M[1] + "/f")
del M[2:]
run(main, "--size", "1G")
