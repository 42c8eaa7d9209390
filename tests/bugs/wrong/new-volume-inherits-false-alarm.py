# needs: kind=waits cores=2 seconds=6
"""A node crashes with changes. Its cluster is stopped and put aside, and a new volume is mounted on the same folder. The first `syncfs` there gives EIO.
Right: it succeeds, and the loss is still reported when the first volume is back."""
from tools import *
def main():
    save(M[0] + "/table", b"old")
    def store():
        view = mmap.mmap(os.open(M[0] + "/table", os.O_RDWR), 3); view[:] = b"new"
        os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("member removed", "master"))
    assert wait(fork(store)) == 0 and gw("down", DIR).returncode == 0
    os.rename(DIR, DIR + ".first"), start("--size", "1G")
    fails = lambda: subprocess.run(["sync", "-f", M[0]]).returncode != 0
    if fails(): return True
    gw("down", DIR).check_returncode(), shutil.rmtree(DIR), os.rename(DIR + ".first", DIR), start()
    assert fails() and attempt(os.fsync, os.open(M[0] + "/table", os.O_RDONLY)) == "EIO"
del M[2:]
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
run(main, "--size", "1G")
