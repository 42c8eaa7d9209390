"""A daemon freezes just as it has read a page's writeback from the kernel, and is fenced. The supervisor cannot drop that page, so `sendfile` shows it after
another node's fsynced write. Right: it waits or fails. And if the daemon wakes in time, the page's store is kept."""
from tools import *
import select
def freeze_at_writeback(daemon):
    """Steps the daemon from one system call to the next, until a `read` or `readv` has given it a FUSE_WRITE (x86-64)."""
    memory, end = os.open(f"/proc/{daemon}/mem", os.O_RDONLY), time.time() + 10
    while os.waitpid(daemon, 0x40000000):
        assert time.time() < end, "the page was not written back"
        call = open(f"/proc/{daemon}/syscall").read().split()
        if call[0] in ("0", "19") and attempt(os.readlink, f"/proc/{daemon}/fd/{int(call[1], 16)}") == "/dev/fuse":
            buffer = int(call[2], 16) if call[0] == "0" else struct.unpack("Q", os.pread(memory, 8, int(call[2], 16)))[0]
            if struct.unpack("II", os.pread(memory, 8, buffer))[1] == 16: return os.kill(daemon, signal.SIGSTOP)
        libc.ptrace(24, daemon, None, None)
def store_and_freeze(node, name):
    save(M[1] + name, b"..." + bytes(4093)); daemon = pid(f"node-{node}")
    reader, view = os.open(M[node] + name, os.O_RDONLY), mmap.mmap(os.open(M[node] + name, os.O_RDWR), 4096); view[:3] = b"old"
    assert libc.ptrace(0x4206, daemon, None, None) == 0 and libc.ptrace(0x4207, daemon, None, None) == 0
    writer = threading.Thread(target=attempt, args=(libc.sync_file_range, reader, ctypes.c_long(0), ctypes.c_long(0), 6), daemon=True)
    writer.start(), freeze_at_writeback(daemon)
    return daemon, reader, view, writer
def wake_in_time():
    """With the masters paused, nobody is fenced however long this takes."""
    daemon, _, view, writer = store_and_freeze(2, "/kept"); masters = [pid(f"master-{n}") for n in range(3)]
    signal_all(masters, signal.SIGSTOP), writer.join(20); assert not writer.is_alive()
    libc.ptrace(17, daemon, None, None), signal_all([daemon] + masters, signal.SIGCONT)
    view.flush(); assert open(M[1] + "/kept", "rb").read(3) == b"old"
def main():
    (daemon, reader, view, _), (heard, told) = store_and_freeze(0, "/scene"), os.pipe(); save(M[1] + "/scene", b"new")
    threading.Thread(target=attempt, args=(os.sendfile, told, reader, 0, 3), daemon=True).start()
    seen = os.read(heard, 3) if select.select([heard], [], [], 2)[0] else "nothing"
    print("after another node's fsynced write, sendfile gives", seen); os.kill(daemon, signal.SIGKILL)
    return seen == b"old" or wake_in_time()
run(main)
