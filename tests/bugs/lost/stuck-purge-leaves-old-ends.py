# needs: kind=waits cores=2 seconds=10
"""A daemon freezes just as it has read a request to fill a page of one file, and is fenced. Its supervisor's purge never ends, so it hides no file's end, and
`sendfile` on another file says "end of file" after another node's append and fsync. Right: it waits or fails."""
from tools import *
import select
def main():
    save(M[1] + "/log", b"one\n"), save(M[1] + "/scene", bytes(1 << 20))
    daemon, log, scene, (heard, told) = pid("node-0"), os.open(M[0] + "/log", os.O_RDONLY), os.open(M[0] + "/scene", os.O_RDONLY), os.pipe()
    out = os.memfd_create("out"); assert os.sendfile(out, log, 0, 100) == 4
    os.posix_fadvise(scene, 0, 0, os.POSIX_FADV_RANDOM), os.pread(scene, 1, (1 << 20) - 1)   # so that the purge covers all of it
    os.posix_fadvise(scene, 0, 0, os.POSIX_FADV_DONTNEED), os.fstatvfs(scene)                  # so that the last request was not a read
    assert libc.ptrace(0x4206, daemon, None, None) == 0 and libc.ptrace(0x4207, daemon, None, None) == 0
    threading.Thread(target=attempt, args=(os.pread, scene, 1, 0), daemon=True).start(), freeze_at_request(daemon, 15)   # FUSE_READ
    writer = os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND); os.write(writer, b"two\n"); os.fsync(writer)
    threading.Thread(target=lambda: os.write(told, str(attempt(os.sendfile, out, log, 4, 100)).encode()), daemon=True).start()
    seen = os.read(heard, 20).decode() if select.select([heard], [], [], 2)[0] else "nothing"
    print("after another node's fsynced append, sendfile at the old end gives", seen); os.kill(daemon, signal.SIGKILL)
    return seen == "0"
run(main)
