# needs: kind=waits cores=2 seconds=10
"""A node loses files in a fencing. The operator makes the mount read-only, and then runs `syncfs` and `umount`. All three succeeded.
Right: one of them fails. The remount takes effect all the same."""
from tools import *
def main():
    os.mkdir(M[0] + "/d"); subprocess.run(["sync", "-f", M[0]], check=True)
    for n in range(20):
        os.mknod(f"{M[0]}/d/{n}")
    os.kill(pid("node-0"), signal.SIGSTOP); kept = len(os.listdir(M[1] + "/d")); os.kill(pid("node-0"), signal.SIGCONT)
    until(lambda: len(logged("joined", "node-0")) > 1 and not isinstance(attempt(os.statvfs, M[0]), str))
    ends = [subprocess.run(["mount.glockworks", DIR, M[0], "-o", "remount,ro"], executable=BIN).returncode]
    assert os.statvfs(M[0]).f_flag & os.ST_RDONLY
    ends += [subprocess.run(["sync", "-f", M[0]]).returncode, subprocess.run(["umount.glockworks", M[0]], executable=BIN).returncode]
    print(f"{kept} of 20 files exist, and the commands gave {ends}")
    return kept < 20 and not any(ends)
del M[2:]
run(main, "--size", "1G")
