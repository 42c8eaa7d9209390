# needs: kind=busy cores=4 seconds=40
"""A user's program holds a `flock` on each of 3,000 files, and maps and unmaps each, for which Python closes a second descriptor. The daemon then looks through all
its descriptors once for each lock, on hundreds of threads, and other users' calls stall. Right: it takes a few threads. With CONTROL=1 nothing is mapped.
COUNT changes the size, and WATCH is for how many seconds to go on and time another's calls."""
from holders import *
from watch import use_nodes
import resource
COUNT, WATCH = int(os.environ.get("COUNT", 3000)), int(os.environ.get("WATCH", 0))


def job():
    files = [os.open(f"{M[0]}/shot/{name}", os.O_RDWR | os.O_CREAT) for name in range(COUNT)]
    for file in files: os.ftruncate(file, 1), fcntl.flock(file, fcntl.LOCK_EX)
    for file in files: os.environ.get("CONTROL") or mmap.mmap(file, 1, prot=mmap.PROT_READ).close()
    idle("job")


def others_work():
    save(M[0] + "/scene", b"x")
    with open(M[0] + "/scene") as file: fcntl.flock(file, fcntl.LOCK_EX)


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (COUNT + 100,) * 2); os.mkdir(M[0] + "/shot")
    holder, daemon, threads, longest = fork(job, 1000), pid("node-0"), 0, 0
    end = time.time() + 200
    while time.time() < end and (WATCH or threads < 100):
        assert not is_dead(holder)
        if os.path.lexists(MARK_FOLDER + "/job"): end = min(end, time.time() + (WATCH or 2))
        if WATCH: began = time.time(); others_work(); longest = max(longest, time.time() - began)
        threads = max(threads, len(os.listdir(f"/proc/{daemon}/task"))); time.sleep(0.1)
    print(f"the daemon had {threads} threads", f"and another's work took up to {longest:.1f} s" * bool(WATCH))
    signal_all([holder], signal.SIGKILL)
    return threads >= 100


use_nodes(2)
run(main, "--size", "1G")
