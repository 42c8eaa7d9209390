# needs: kind=waits cores=2 seconds=60
"""Two nodes each have a scratch disk on a folder of the volume. A job opens a file there while the first node is frozen, and the store is away for the second.
The calls fail at their deadline, and the kernel unmounts the disks. Afterwards their files give `ENOENT`, and jobs write to the shared volume.

Right: a fault fails calls, and leaves mounts alone (P19)."""
from tools import *


def main():
    nodes = M[1:]
    os.makedirs(M[0] + "/jobs/scratch")
    for node in nodes:
        subprocess.run(["mount", "-t", "tmpfs", "none", node + "/jobs/scratch"], check=True), save(node + "/jobs/scratch/tiles", b"tiles")
    read = lambda node: attempt(lambda: open(node + "/jobs/scratch/tiles").read())
    # The kernels must check the name, but not the folder that it is in.
    save(M[0] + "/jobs/other", b""), outwait_timeouts()
    folders = [os.open(node + "/jobs", os.O_PATH) for node in nodes]
    for folder in folders: os.fstat(folder)
    os.chmod(M[0] + "/jobs/scratch", 0o700)

    paused = [pid("node-1"), pid("store")]; signal_all(paused, signal.SIGSTOP)
    def job(folder): print("the call gives", attempt(os.stat, "scratch/tiles") if not os.fchdir(folder) else None)
    assert not any([wait(child) for child in [fork(lambda: job(folder)) for folder in folders]])
    signal_all(paused, signal.SIGCONT)

    until(lambda: all(isinstance(attempt(os.listdir, node + "/jobs"), list) for node in nodes), 150)
    print("afterwards:", found := [read(node) for node in nodes])
    assert set(found) <= {"tiles", "ENOENT"}
    return "ENOENT" in found


del M[3:]
run(main, "--size", "1G")
