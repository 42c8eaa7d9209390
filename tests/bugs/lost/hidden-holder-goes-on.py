# needs: kind=waits cores=2 seconds=4
"""Programs that are hard to trace lose a lock in a fencing: an orphan that has changed its root, the first of two that locked through one descriptor, the child
of a holder whose first thread has ended, and a daemon that has given up root and has the file mapped. Right: changes give EIO, and the store SIGBUS."""
from tools import *
memory = os.open("/dev/shm", os.O_RDONLY)
def mark(name): os.close(os.open(name, os.O_CREAT, 0o666, dir_fd=memory))
def has(name): return name in os.listdir("/dev/shm")
def pause(name): mark(name); os.read(orders, 1)
def change(name, volume): pause(name); os.write(answer, f"{name} {attempt(lambda: os.mkdir(name + '.made', dir_fd=volume))}\n".encode())
def lock(name): file = os.open(f"{M[0]}/{name}", os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX); return file
def jailed(volume):
    lock("jailed")
    if not os.fork(): os.chroot(tempfile.mkdtemp(dir="/dev/shm")); change("jailed", volume)
def first(volume):
    file = os.open(M[0] + "/first", os.O_RDWR)
    fork(lambda: fcntl.lockf(file, fcntl.LOCK_EX, 1, 0) or change("first", volume)); until(lambda: has("first"))
    fork(lambda: fcntl.lockf(file, fcntl.LOCK_EX, 1, 1) or mark("second") or time.sleep(999)); time.sleep(999)
def child(volume):
    file = lock("child"); fork(lambda: os.close(file) or change("child", volume))
    threading.Thread(target=time.sleep, args=(999,)).start(); libc.syscall(60, 0)   # exit, of this thread alone
def mapped(volume):
    view = mmap.mmap(lock("mapped"), 4096)
    if os.fork(): return
    def store(): view[0] = 1
    os.setuid(1001); view[0]; pause("mapped"); os.write(answer, f"mapped {wait(fork(store))}\n".encode()); time.sleep(999)
def main():
    holders = jailed, first, child, mapped
    for it in holders: save(f"{M[1]}/{it.__name__}", bytes(4096))
    volume = os.open(M[0], os.O_RDONLY); started = [fork(lambda: it(volume)) for it in holders]; wait(started[0]), wait(started[3])
    until(lambda: has("second") and all(has(it.__name__) for it in holders))
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    def load(): mmap.mmap(os.open(M[0] + "/mapped", os.O_RDWR), 4096)[0]; mark("loaded")
    bystander = fork(load); assert wait(bystander) in (0, -signal.SIGBUS)
    os.write(order, b"." * len(holders)); lines = os.fdopen(answers); told = dict(lines.readline().split() for _ in holders); print(told)
    return has("loaded") or told != {"jailed": "EIO", "first": "EIO", "child": "EIO", "mapped": str(-signal.SIGBUS)}
(orders, order), (answers, answer) = os.pipe(), os.pipe()
run(main)
