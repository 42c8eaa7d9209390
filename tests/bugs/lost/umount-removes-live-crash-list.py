# needs: kind=waits cores=2 seconds=10
"""`umount -r` reports a loss, and leaves the mount read-only since it is busy. It is made writable again, and its node crashes with a store.
The `umount` had removed the running node's list of files at risk, so the file's next `fsync` succeeded. Right: it fails."""
from tools import *
def helper(name, *words): return subprocess.run([name + ".glockworks", *words], executable=BIN).returncode
def crash_with_a_store(name):
    save(M[0] + name, b"old"); removals = len(logged("member removed", "master"))
    def store():
        view = mmap.mmap(os.open(M[0] + name, os.O_RDWR), 3); view[:] = b"new"
        os.kill(pid("node-0"), signal.SIGKILL), until(lambda: len(logged("member removed", "master")) > removals)
    assert wait(fork(store)) == 0
    start(); assert open(M[1] + name).read() == "old"
def main():
    crash_with_a_store("/first")
    os.open(M[0], os.O_RDONLY); assert helper("umount", "-r", M[0]) and os.statvfs(M[0]).f_flag & os.ST_RDONLY
    assert helper("mount", DIR, M[0], "-o", "remount,rw") == 0
    crash_with_a_store("/second")
    return attempt(os.fsync, os.open(M[0] + "/second", os.O_RDONLY)) is None
del M[2:]
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
run(main, "--size", "1G")
