# needs: kind=waits cores=2 seconds=9
"""A node whose supervisor is killed stops, and its programs get ENOTCONN, though its daemon is well. Right: another supervisor is started, with an undertaker,
and the last of them empties the kernel's cache when the daemon is paused."""
from tools import *
libc.mmap.restype = ctypes.c_void_p
def main():
    daemon, file = pid("node-0"), os.open(M[0] + "/frame", os.O_CREAT | os.O_RDWR)
    children = lambda: attempt(lambda: open(f"/proc/{daemon}/task/{daemon}/children").read().split())
    undertakers = lambda: {path for path in glob.glob("/proc/[0-9]*/cmdline") if attempt(lambda: open(path).read()).startswith("undertaker")}
    for _ in range(3):
        [supervisor], old = children(), undertakers(); os.kill(int(supervisor), signal.SIGKILL)
        until(lambda: not old <= undertakers()); time.sleep(0.5)
        answer = attempt(os.write, file, b"x"); print("a write then gives", answer)
        assert answer in (1, "ENOTCONN")
        if answer != 1: return True
    until(lambda: len(children()) == 1 and len(undertakers()) == len(M))
    page = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED | mmap.MAP_POPULATE, file, ctypes.c_long(0))
    os.fsync(file), os.kill(daemon, signal.SIGSTOP), save(M[1] + "/frame", b"new"); assert not is_cached(page)
    os.kill(daemon, signal.SIGCONT); assert open(M[0] + "/frame", "rb").read() == b"new"
del M[2:]
run(main)
