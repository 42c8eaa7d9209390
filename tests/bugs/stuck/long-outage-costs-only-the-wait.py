# needs: kind=waits cores=2 seconds=26
"""The store is killed, and is back after 20 s. Meanwhile every node appends to one log and syncs it, and reads a file that it has cached.
Right: no call fails, no read of the cached file waits, no cache is emptied, and nobody is fenced."""
from tools import *
MAP_LOCKED = 0x2000
def main():
    has_read = mmap.mmap(-1, len(M))
    save(M[0] + "/texture", b"x" * (8 << 20)), save(M[0] + "/log", b""); is_over, lines = mmap.mmap(-1, 1), mmap.mmap(-1, 8 * len(M))
    def append(node):
        log, count = os.open(M[node] + "/log", os.O_WRONLY | os.O_APPEND), 0
        while not is_over[0]:
            os.write(log, b"line\n"), os.fsync(log), time.sleep(0.05); count += 1
        struct.pack_into("q", lines, 8 * node, count)
    def read(node):
        texture = os.open(M[node] + "/texture", os.O_RDONLY)
        # Some machines reclaim cached pages with memory to spare. A lock stops that, but no recall or purge.
        view = mmap.mmap(texture, 0, mmap.MAP_SHARED | MAP_LOCKED, mmap.PROT_READ)
        while not is_over[0]:
            began = time.time(); assert os.pread(texture, 8 << 20, 0) == b"x" * (8 << 20)
            if time.time() - began > 10: return 1
            has_read[node] = 1; time.sleep(0.2)
    children = [fork(lambda: work(node)) for work in (append, read) for node in range(len(M))]; time.sleep(2), until(lambda: all(has_read[:]))
    os.kill(pid("store"), signal.SIGKILL), time.sleep(20), gw("up", DIR, "--only", "store").check_returncode(), time.sleep(1)
    is_over[0] = 1; ends = [wait(child) for child in children]
    complaints = logged("emptying the kernel's cache") + logged("marked dead"); print(ends, *complaints, sep="\n")
    if any(ends) or complaints: return True
    assert open(M[0] + "/log", "rb").read() == b"line\n" * sum(struct.unpack(f"{len(M)}q", lines))
run(main)
