# needs: kind=waits cores=2 seconds=4
"""Root opens one of the daemon's descriptors under /proc, as a search of all files does, while the daemon is opening a mapped file for a `syncfs`.
From then on, each such open gets the file of the one before, and leaves its own open. Right: after a `syncfs` the daemon has no file open."""
from tools import *
OPEN = 14


def store_to(name: str) -> tuple[mmap.mmap, int]:
    save(f"{M[0]}/{name}", bytes(4096))
    file = os.open(f"{M[0]}/{name}", os.O_RDWR); mapping = mmap.mmap(file, 4096); mapping[:3] = b"new"
    return mapping, os.fstat(file).st_ino


def descriptors(process: int, inode: int) -> list[str]:
    """Those on a private mount, whose top is the file."""
    is_of_it = lambda path: f"\nino:\t{inode}\n" in attempt(lambda: open(path.replace("/fd/", "/fdinfo/")).read())
    return [it for it in glob.glob(f"/proc/{process}/fd/*") if attempt(os.readlink, it) == "/" and is_of_it(it)]


def main() -> bool:
    daemon, top, (_mapping, inode) = pid("node-0"), os.open(M[0], os.O_RDONLY), store_to("frame")
    assert libc.ptrace(0x4206, daemon, None, None) == 0 and libc.ptrace(0x4207, daemon, None, None) == 0
    syncer = fork(lambda: libc.syncfs(top))
    freeze_at_request(daemon, OPEN), libc.ptrace(17, daemon, None, None)
    [path] = descriptors(daemon, inode)
    stray = fork(lambda: attempt(os.open, path, os.O_RDONLY) != "EPERM")
    until(lambda: "fanotify" in open(f"/proc/{stray}/wchan").read())
    os.kill(daemon, signal.SIGCONT); assert wait(syncer) == wait(stray) == 0
    assert libc.syncfs(top) == 0
    with contextlib.suppress(TimeoutError): until(lambda: not descriptors(daemon, inode), 10)
    return bool(descriptors(daemon, inode))


del M[1:]
run(main)
