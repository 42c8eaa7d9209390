# needs: kind=waits cores=2 seconds=10
"""An operator detaches a busy mount with `umount -l`, so that its jobs can finish, and mounts the folder again. The new daemon kills each of those jobs that holds a lock,
though the old node is healthy and the lock was never lost. A plain `umount` does the same if a container has a copy of the mount (CONTAINER=1).
Right: with no fault, nobody is killed (P262, P139).
Cause: `Mount::prepare` (crates/mount/src/mount.rs) takes the list that `LockedFiles::left_at` finds for a dead daemon's, without asking whether its owner still runs."""
from watch import *
use_nodes(2)
PLACE = "/dev/shm/farm"


def helper(name, *words): subprocess.run([f"{name}.glockworks", *words], executable=BIN, check=True, timeout=100)
def mount(): helper("mount", DIR, PLACE, "-o", f"_netdev,name=render,log={DIR}/log/render")
def is_free():
    with open(M[1] + "/lock") as file: return attempt(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) is None


def main():
    in_container = os.environ.get("CONTAINER")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", "/run"], check=True)
    os.mkdir(PLACE), mount(), save(M[1] + "/lock", b"")
    job = subprocess.Popen(["unshare", "-m"] * bool(in_container) + ["flock", "-F", PLACE + "/lock", "sleep", "300"]); until(lambda: not is_free())
    helper("umount", *["-l"] * (not in_container), PLACE); time.sleep(1)
    assert job.poll() is None and not is_free(), "the old node should go on serving"
    if not os.environ.get("CONTROL"): mount()
    time.sleep(1); print("the job's status:", job.poll(), *logged("killed a program"), sep="\n")
    assert not logged("marked dead")
    return job.poll() == -signal.SIGKILL


run(main, "--size", "1G")
