# needs: kind=waits cores=2 seconds=15
"""Something fills the machine's /run, and a job takes a lock after many others. All the node's processes are killed. The next node's first read of their list of locks fails.
The job lives on. Right: a lock that cannot be listed gives ENOLCK and is not held, a node that cannot read the list does not mount, and the next one kills the job."""
from holders import *
import resource
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M", "none", "/run"], check=True)   # in this script's own mounts
def lock(name, node=0, mode=fcntl.LOCK_EX): return attempt(fcntl.flock, os.open(f"{M[node]}/{name}", os.O_RDONLY), mode)
def job():
    assert lock("first") is None
    answers = {lock("many", mode=fcntl.LOCK_SH) for _ in range(1200)}; last = lock("last")
    if last: assert last == "ENOLCK" and answers == {None, "ENOLCK"}; mark("refused")
    idle("job")
def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
    stop("node-0"); node = start_traced("node-0")
    for name in "first", "many", "last": save(f"{M[1]}/{name}", b"")
    with open("/run/filler", "wb", 0) as filler:
        while attempt(filler.write, bytes(1 << 20)) != "ENOSPC": pass
    fork(job); holder = marker("job"); os.unlink("/run/filler")
    if not os.path.islink(MARK_FOLDER + "/refused"): return True
    assert lock("last", 1) is None
    signal_all(node, signal.SIGSTOP), signal_all(node[::-1], signal.SIGKILL), until(lambda: all(map(is_dead, node)))
    lists = glob.glob("/run/glockworks/*-*.locked")
    for path in lists: os.rename(path, path + ".kept"), os.mkdir(path)
    if gw("up", DIR).returncode == 0: return True
    assert logged("list of locks", "node-0") and not is_dead(holder)
    for path in lists: os.rmdir(path), os.rename(path + ".kept", path)
    start()
    return not was_killed(holder, "flock")
del M[2:]
run(main, "--size", "1G")
