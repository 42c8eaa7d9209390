# needs: kind=busy cores=4 seconds=30
"""A node is fenced while a program has a file locked and mapped, so the file's pages are kept from that node. Another program, whose timer ticks every
millisecond, loads from the file. Each refusal took longer than a tick, so the fault began afresh for ever. Right: it ends with SIGBUS."""
from watch import *
def load(file):
    libc.mmap.restype = ctypes.c_void_p; address = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0))
    assert attempt(os.pread, file, 1, 0) == "EIO"
    signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001), ctypes.string_at(address, 1)
def main():
    save(M[1] + "/file", b"a" * 4096); locked, intact = os.open(M[0] + "/file", os.O_RDWR), os.open(M[0] + "/file", os.O_RDONLY)
    fcntl.lockf(locked, fcntl.LOCK_EX); _stale = mmap.mmap(locked, 4096)
    for _ in range(200): subprocess.Popen(["sleep", "100"])      # so that a look at all processes takes a while
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    ends = []; loader = fork(lambda: load(intact)); threading.Thread(target=lambda: ends.append(wait(loader)), daemon=True).start()
    if not within(30, lambda: ends): return True
    assert ends == [-signal.SIGBUS], ends
del M[2:]
run(main, "--size", "1G")
