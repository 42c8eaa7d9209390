# needs: kind=waits cores=4 seconds=7
"""A node loses files in a fencing. A program makes the mount read-only by the `mount` system call, without the helper. `syncfs` and `umount` then succeed.
Right: one of the three fails."""
from tools import *
def main():
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    os.mkdir(M[0] + "/d"); subprocess.run(["sync", "-f", M[0]], check=True)
    for n in range(20):
        with open(f"{M[0]}/d/{n}", "w") as file: file.write("frame")
    os.kill(pid("node-0"), signal.SIGSTOP); kept = len(os.listdir(M[1] + "/d")); os.kill(pid("node-0"), signal.SIGCONT)
    until(lambda: len(logged("joined", "node-0")) > 1 and not isinstance(attempt(os.statvfs, M[0]), str))
    ends = [libc.mount(None, M[0].encode(), None, ctypes.c_ulong(32 | 1 | 2 | 4), None)]   # MS_REMOUNT, MS_RDONLY, MS_NOSUID, MS_NODEV
    assert os.statvfs(M[0]).f_flag & os.ST_RDONLY
    ends += [subprocess.run(["sync", "-f", M[0]]).returncode, subprocess.run(["umount.glockworks", M[0]], executable=BIN).returncode]
    print(f"{kept} of 20 files exist, and the commands gave {ends}")
    return kept < 20 and not any(ends)
del M[2:]
run(main, "--size", "1G")
