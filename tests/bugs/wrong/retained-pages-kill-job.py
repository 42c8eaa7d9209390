# needs: cores=2 seconds=30
"""A job in a memory cgroup of 256 MiB has 224 MiB of its own, and fills a mapped frame, syncing each MiB. The kernel kills it for lack of memory.

Right: its clean pages are reclaimed, and it ends, as on a local disk (P19, P25).

Cause: the daemon keeps written-back pages in pipes (mount/src/pages/retained.rs). They stay charged to the job, and cannot be reclaimed.

With CONTROL=1 the job has 128 MiB of its own. LOCAL=1 puts the frame in TMPDIR."""
from tools import *

MIB, SIZE = 1 << 20, 128 << 20


def make_cgroup():
    """It lies within this script's own."""
    own = dict(line.strip().split(":", 2)[1:] for line in open("/proc/self/cgroup"))
    parent, limit = ("/sys/fs/cgroup/memory" + own["memory"], "memory.limit_in_bytes") if "memory" in own else ("/sys/fs/cgroup" + own[""], "memory.max")
    os.mkdir(group := f"{parent}/glockworks-job-{time.time_ns()}")
    with open(f"{group}/{limit}", "w") as file: file.write(str(256 * MIB))
    return group


def render(group):
    with open(group + "/cgroup.procs", "w") as file: file.write("0")
    scene, tile = b"s" * ((128 if os.environ.get("CONTROL") else 224) * MIB), b"t" * MIB
    file = os.open((os.environ["TMPDIR"] if os.environ.get("LOCAL") else M[0]) + "/frame", os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(file, SIZE); frame = mmap.mmap(file, SIZE)
    for at in range(0, SIZE, MIB): frame[at:at + MIB] = tile; frame.flush(at, MIB)


def main():
    group = make_cgroup()
    try:
        end = wait(fork(lambda: render(group)))
        events = open((glob.glob(group + "/memory.oom_control") + [group + "/memory.events"])[0]).read()
    finally:
        os.rmdir(group)
    kills = int(re.search(r"oom_kill (\d+)", events)[1])
    print(f"the job ended with {end}, and its cgroup counts {kills} kills"); assert end == (-signal.SIGKILL if kills else 0)
    return kills > 0


run(main, "--node-memory", os.environ.get("MEMORY", "1G"))
