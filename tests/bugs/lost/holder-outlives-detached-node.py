# needs: kind=waits cores=2 seconds=25
"""After `umount -l` and a new mount of the folder, a job that still has its lock file open takes the lock through the old node, and writes its output by path, through the new one.
The old daemon crashes. The lock goes to another node, but nobody kills the job, which overwrites what the next holder has synced.
Right: a program loses a lock only by dying (P30, P260, P2).
Cause: only the next daemon to start on that folder kills a dead one's holders, and `tend` (crates/cli/src/helper/tend.rs) starts none once the folder is another's.
`LockedFiles::keep_for` (crates/mount/src/handles/locked_files.rs) has also replaced the old list, so no later restart finds them.
With CONTROL=1 the folder is not detached and mounted again."""
from watch import *
use_nodes(2)
PLACE = "/dev/shm/farm"


def helper(name, *words): subprocess.run([f"{name}.glockworks", *words], executable=BIN, check=True, timeout=100)
def mount(): helper("mount", DIR, PLACE, "-o", f"_netdev,name=render,log={DIR}/log/render")


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", "/run"], check=True)
    os.mkdir(PLACE), mount(), save(M[1] + "/lock", b""); step = Figures(1)
    daemon = int(subprocess.check_output(["pgrep", "-f", "^glockworks mount .*--name=render"]))
    def job():
        lock = os.open(PLACE + "/lock", os.O_RDWR); step[0] = 1
        until(lambda: step[0] == 2), fcntl.flock(lock, fcntl.LOCK_EX); step[0] = 3
        until(lambda: step[0] == 4), save(PLACE + "/output", b"first "); step[0] = 5
    first = fork(job); until(lambda: step[0] == 1)
    if not os.environ.get("CONTROL"): helper("umount", "-l", PLACE), mount()
    step[0] = 2; until(lambda: step[0] == 3)
    lock = os.open(M[1] + "/lock", os.O_RDWR); assert attempt(fcntl.flock, lock, fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"

    os.kill(daemon, signal.SIGTERM if os.environ.get("STOP") else signal.SIGKILL)
    fcntl.flock(lock, fcntl.LOCK_EX), save(M[1] + "/output", b"second"), time.sleep(8)
    step[0] = 4; status, found = wait(first), open(M[1] + "/output").read()
    print(f"the first holder ended with {status}, and the second, who still has the lock, reads {found!r}")
    return found == "first "


run(main, "--size", "1G")
