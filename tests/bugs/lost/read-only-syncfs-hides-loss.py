# needs: kind=waits cores=4 seconds=7
"""A node loses files in a fencing. A program makes the mount read-only by the `mount` system call, without the helper. `syncfs` then succeeds.
Right: one of the two fails."""
from tools import *
def lose_files(folder):
    os.mkdir(M[0] + folder); subprocess.run(["sync", "-f", M[0]], check=True); joins = len(logged("joined", "node-0"))
    for n in range(20):
        with open(f"{M[0]}{folder}/{n}", "w") as file: file.write("frame")
    os.kill(pid("node-0"), signal.SIGSTOP); kept = len(os.listdir(M[1] + folder)); os.kill(pid("node-0"), signal.SIGCONT)
    until(lambda: len(logged("joined", "node-0")) > joins and not isinstance(attempt(os.statvfs, M[0]), str))
    return kept < 20
def main():
    assert any(lose_files(f"/{turn}") for turn in range(5))      # a commit can come in time, and then nothing is lost
    remounted = libc.mount(None, M[0].encode(), None, ctypes.c_ulong(32 | 1 | 2 | 4), None)   # MS_REMOUNT, MS_RDONLY, MS_NOSUID, MS_NODEV
    assert os.statvfs(M[0]).f_flag & os.ST_RDONLY
    return remounted == 0 and subprocess.run(["sync", "-f", M[0]]).returncode == 0
del M[2:]
run(main, "--size", "1G")
