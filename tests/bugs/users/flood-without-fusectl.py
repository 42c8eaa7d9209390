"""The daemons may not mount `fusectl`, so a user's flood of reads ahead fills the kernel's queue. The user also shares the daemon's core. A recall's
writeback waits behind the flood, and the node is fenced. Right: nobody is fenced, as with the argument `control`, which allows `fusectl`."""
from tools import *
USER = 54321
def deny_fusectl():
    """Has each `fsopen` of this process's descendants put to a thread of ours (x86-64)."""
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, 430), (6, 0, 0, 0x7fc00000), (6, 0, 0, 0x7fff0000)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    listener = libc.syscall(317, 1, 8, struct.pack("HP", len(steps), ctypes.addressof(program)))
    if listener < 0: print("this machine allows no such filter"), verdict(False)
    def judge():
        call = bytearray(80); fcntl.ioctl(listener, 0xc0502100, call)
        number, thread = struct.unpack_from("QI", call)
        with open(f"/proc/{thread}/mem", "rb", 0) as memory: denied = os.pread(memory.fileno(), 7, struct.unpack_from("Q", call, 32)[0]) == b"fusectl"
        fcntl.ioctl(listener, 0xc0182101, struct.pack("QqiI", number, 0, *((-errno.EPERM, 0) if denied else (0, 1))))
    def serve():
        while True: attempt(judge)
    threading.Thread(target=serve, daemon=True).start()
def main():
    save(M[1] + "/frame", bytes(4096)); save(M[0] + "/sparse", b""); os.truncate(M[0] + "/sparse", 1 << 40)
    core = [max(os.sched_getaffinity(0))]; os.sched_setaffinity(pid("node-0"), core)
    def busy():
        os.setsid(), os.sched_setaffinity(0, core)
        while True: pass
    def flood(first):
        file = os.open(M[0] + "/sparse", os.O_RDONLY)
        while True:
            for page in range(first, first + 20000): os.posix_fadvise(file, page << 20, 32 << 10, os.POSIX_FADV_WILLNEED)
            os.posix_fadvise(file, first << 20, 20000 << 20, os.POSIX_FADV_DONTNEED); first = (first + 20000) % 1000000
    def store(node):
        view = mmap.mmap(os.open(M[node] + "/frame", os.O_RDWR), 4096)
        while True: view[node] ^= 1; time.sleep(0.05)
    others = [fork(lambda: store(node)) for node in (0, 1)] + [fork(lambda: flood(n * 200000), USER) for n in range(4)] + [fork(busy, USER) for _ in range(6)]
    end = time.time() + 18
    while time.time() < end and not logged("marked dead"): time.sleep(0.1)
    fenced = [line for line in logged("marked dead") if "node-0" in line and "would not give up" in line]
    signal_all(others, signal.SIGKILL); print(*logged("a flood of reads ahead", "node-0")[:1], *fenced[:1], sep="\n")
    return fenced
if "control" not in sys.argv: deny_fusectl()
run(main)
