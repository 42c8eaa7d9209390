# needs: kind=waits cores=2 seconds=6
"""A node crashes with changes. Its cluster is stopped and deleted, and a new volume is mounted on the same folder. The first `syncfs` there gives EIO. Right: it succeeds."""
from tools import *
def main():
    save(M[0] + "/table", b"old")
    def store():
        view = mmap.mmap(os.open(M[0] + "/table", os.O_RDWR), 3); view[:] = b"new"
        os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("member removed", "master"))
    assert wait(fork(store)) == 0 and gw("down", DIR).returncode == 0
    shutil.rmtree(DIR), start("--size", "1G")
    return libc.syncfs(os.open(M[0], os.O_RDONLY)) != 0
del M[2:]
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
run(main, "--size", "1G")
