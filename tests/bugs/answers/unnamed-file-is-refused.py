# needs: kind=waits cores=2 seconds=15
"""An open with O_TMPFILE gave EOPNOTSUPP, so a frame could not be written unseen and then given its name.
Right: it can, in a hot directory too. A file that gets no name is freed at its close, or when its node dies, and one that has lost its name gets no other."""
from rig import *
BULK = 32 << 20
def unnamed(folder, data, flags=0):
    file = os.open(folder, os.O_TMPFILE | os.O_RDWR | flags, 0o644)
    assert os.write(file, data) == len(data) and os.fstat(file).st_nlink == 0
    return file
def link(file, path): return libc.linkat(-100, b"/proc/self/fd/%d" % file, -100, path.encode(), 0x400) and ctypes.get_errno()
def publish(node):
    for n in range(150):
        file = unnamed(M[node], b"%d-%d" % (node, n))
        assert link(file, M[node] + "/taken") == errno.EEXIST and link(file, f"{M[node]}/{node}-{n}") == 0 and os.fstat(file).st_nlink == 1
        os.close(file)
def free(): return os.statvfs(M[1]).f_bfree * 4096
def main():
    try: file = unnamed(M[0], b"frame")
    except OSError as error: return print("the open gives", error.strerror) or True
    assert not os.listdir(M[1]) and link(file, M[0] + "/frame") == 0 and open(M[1] + "/frame").read() == "frame"
    os.unlink(M[1] + "/frame"), os.mknod(M[1] + "/taken")
    private = unnamed(M[0], b"", os.O_EXCL)
    assert link(file, M[0] + "/again") == link(private, M[0] + "/private") == errno.ENOENT
    os.close(file), os.close(private)
    assert [wait(child) for child in [fork(lambda: publish(node)) for node in range(3)]] == [0] * 3
    for end in (os.close, lambda _: os.kill(pid("node-0"), signal.SIGKILL)):
        before, file = free(), unnamed(M[0], os.urandom(BULK))
        libc.syncfs(file), until(lambda: free() < before - BULK / 2), end(file), until(lambda: free() > before - BULK / 2)
    with contextlib.suppress(OSError): os.close(file)
    wrong = [name for name in (f"{node}-{n}" for node in range(3) for n in range(150)) if open(f"{M[1]}/{name}").read() != name]
    gw("down", DIR), gw("fsck", "--config", DIR).check_returncode()
    return wrong
del M[3:]
run(main, "--size", "1G")
