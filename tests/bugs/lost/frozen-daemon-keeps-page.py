"""A daemon freezes just as it has read a page's writeback from the kernel, and is fenced. The supervisor cannot drop that page, so `sendfile` shows it after
another node's fsynced write. Right: it waits or fails."""
from tools import *
import select
def freeze_at_writeback(daemon):
    """Steps the daemon from one system call to the next, until a `read` has given it a FUSE_WRITE (x86-64)."""
    memory, end = os.open(f"/proc/{daemon}/mem", os.O_RDONLY), time.time() + 10
    while os.waitpid(daemon, 0x40000000):
        assert time.time() < end, "the page was not written back"
        call = open(f"/proc/{daemon}/syscall").read().split()
        if call[0] == "0" and attempt(os.readlink, f"/proc/{daemon}/fd/{int(call[1], 16)}") == "/dev/fuse":
            if struct.unpack("II", os.pread(memory, 8, int(call[2], 16)))[1] == 16: return os.kill(daemon, signal.SIGSTOP)
        libc.ptrace(24, daemon, None, None)
def main():
    save(M[1] + "/scene", b"..." + bytes(4093)); daemon, (heard, told) = pid("node-0"), os.pipe()
    reader, view = os.open(M[0] + "/scene", os.O_RDONLY), mmap.mmap(os.open(M[0] + "/scene", os.O_RDWR), 4096); view[:3] = b"old"
    assert libc.ptrace(0x4206, daemon, None, None) == 0 and libc.ptrace(0x4207, daemon, None, None) == 0
    threading.Thread(target=attempt, args=(libc.sync_file_range, reader, ctypes.c_long(0), ctypes.c_long(0), 2), daemon=True).start()
    freeze_at_writeback(daemon), save(M[1] + "/scene", b"new")
    threading.Thread(target=attempt, args=(os.sendfile, told, reader, 0, 3), daemon=True).start()
    seen = os.read(heard, 3) if select.select([heard], [], [], 2)[0] else "nothing"
    print("after another node's fsynced write, sendfile gives", seen); os.kill(daemon, signal.SIGKILL)
    return seen == b"old"
run(main)
