"""One node appends and syncs, while another stores to a mapping of the same file and sets its times."""
from rig import *


def zeroed(there, here, name):
    """Returns how many of the 800 bytes that were appended `there` have turned to zeros."""
    theirs, ours = (os.open(f"{top}/{name}", os.O_CREAT | os.O_RDWR | os.O_APPEND) for top in (there, here))
    for file in (theirs, ours) * 4:
        os.write(file, b"x")

    def count():
        header = mmap.mmap(ours, 8)
        for n in range(1 << 40):
            header[:] = struct.pack("Q", n)

    def touch():
        while True:
            with contextlib.suppress(OSError):
                os.utime(ours)

    others = [fork(count), fork(touch)]
    for _ in range(400):
        os.write(theirs, b"xx"), os.fsync(theirs)
    for child in others:
        os.kill(child, signal.SIGKILL), wait(child)
    with contextlib.suppress(OSError):
        os.close(ours)
    return os.pread(theirs, 5000, 8).count(0)
