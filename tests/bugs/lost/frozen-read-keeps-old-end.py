# needs: kind=waits cores=2 seconds=12
"""A daemon freezes just as it has read a request to fill a log's last page, and is fenced. That page stayed locked, so the log's end was never hidden, and `sendfile` said
"end of file" after another node's append and fsync. Right: it waits or fails. The read itself is served when the daemon wakes."""
from tools import *
import select
def in_a_thread(call, *words):
    heard, told = os.pipe(); threading.Thread(target=lambda: os.write(told, repr(attempt(call, *words)).encode()), daemon=True).start()
    return lambda seconds: os.read(heard, 20).decode() if select.select([heard], [], [], seconds)[0] else "nothing"
def main():
    save(M[1] + "/log", b"one\n"); daemon, log = pid("node-0"), os.open(M[0] + "/log", os.O_RDONLY)
    os.pread(log, 1, 0), os.posix_fadvise(log, 0, 0, os.POSIX_FADV_DONTNEED), os.fstatvfs(log)   # the purge covers the page, and the last request was not a read
    assert libc.ptrace(0x4206, daemon, None, None) == 0 and libc.ptrace(0x4207, daemon, None, None) == 0
    read = in_a_thread(os.pread, log, 1, 0); freeze_at_request(daemon, 15)   # FUSE_READ
    writer = os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND); os.write(writer, b"two\n"); os.fsync(writer)
    seen = in_a_thread(os.sendfile, os.memfd_create("out"), log, 4, 100)(2)
    libc.ptrace(17, daemon, None, None), os.kill(daemon, signal.SIGCONT)
    print("after another node's fsynced append, sendfile at the old end gives", seen, "and the read then gives", read(30))
    return seen == "0"
run(main)
