# needs: kind=waits cores=4 seconds=4
"""A node is fenced while a program has a file locked and mapped, which breaks its handle. Another program that shares the handle, and whose timer ticks every
millisecond, loads from the file. Each refusal took longer than a tick, so the fault began afresh for ever. Right: it ends with SIGBUS, and a load through an intact handle works."""
from holders import *
from watch import within
def load(file):
    libc.mmap.restype = ctypes.c_void_p; address = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0))
    signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001), ctypes.string_at(address, 1)
def main():
    save(M[1] + "/file", b"a" * 4096); locked, intact = os.open(M[0] + "/file", os.O_RDWR), os.open(M[0] + "/file", os.O_RDONLY)
    fork(lambda: (fcntl.lockf(locked, fcntl.LOCK_EX), mmap.mmap(locked, 4096), idle("held"))), marker("held")
    for _ in range(200): subprocess.Popen(["sleep", "100"])      # so that a look at all processes takes a while
    lose_locks(); assert attempt(os.pread, locked, 1, 0) == "EIO"
    ends = []; threading.Thread(target=lambda: [ends.append(wait(fork(lambda: load(it)))) for it in (locked, intact)], daemon=True).start()
    if not within(30, lambda: len(ends) == 2): return True
    assert ends == [-signal.SIGBUS, 0], ends
del M[2:]
run(main, "--size", "1G")
