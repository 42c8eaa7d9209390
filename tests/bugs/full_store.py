"""A store whose own disk can be filled. That refuses stores to a mapping after their fault, which a full volume does not."""
from tools import *

HOST = DIR + "/store"
os.makedirs(HOST, 0o755), subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", HOST])


def resize_host(size=1 << 30):
    assert libc.mount(None, HOST.encode(), None, 32, f"size={size}".encode()) == 0   # MS_REMOUNT


def fill_store(tops=M):
    """Leaves the host less than the store's slack, and has each of these nodes use up its share."""
    fillers, host = [os.open(f"{top}/filler-{number}", os.O_CREAT | os.O_WRONLY) for number, top in enumerate(tops)], os.statvfs(HOST)
    resize_host((host.f_blocks - host.f_bfree) * host.f_frsize + (4 << 20))
    for filler in fillers:
        for size in 1 << 20, 4096:
            while (written := attempt(os.write, filler, b"f" * size)) != "ENOSPC": assert written in range(1, size + 1), written   # the last may be short
        os.fsync(filler), os.close(filler)
