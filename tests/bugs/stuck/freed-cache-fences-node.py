# needs: kind=busy cores=4 seconds=8
"""As idle-lookup-fences-node, but the daemons may not lend a processor to the program that frees the inode. The daemon's one thread
waits for that program in the kernel, and the node is fenced. Right: only that program is slow."""
from watch import *
# The argument `small` uses a file of 15 MiB. No gain was measured. It is off because that is a test of its own,
# event-loop-waits-for-starved-program.py, which gives it. journal/bugs/event-loop-waits-for-starved-program.md covers the bug.
USER, CORE, SIZE = 54321, [max(os.sched_getaffinity(0))], (15 if "small" in sys.argv else 500) << 20
cached = Figures(1)
def cache():
    with open(M[0] + "/old", "wb") as f: f.truncate(SIZE); os.fsync(f.fileno())
    with open(M[0] + "/old", "rb", 0) as f:
        os.rename(M[1] + "/old", M[1] + "/new")
        mmap.mmap(f.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ).close()   # such a node's `read` caches nothing
    cached[0] = True
def look():
    os.sched_setaffinity(0, CORE); os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0)); os.path.exists(M[0] + "/old")
def main():
    peek_at = lambda process, what: attempt(lambda: open(f"/proc/{process}/{what}").read())
    daemon = pid("node-0"); fork(cache)
    if not within(10, lambda: cached[0]): return False
    renderers, looker = [fork(lambda: spin(CORE), USER) for _ in range(4)], fork(look, USER)
    within(8, lambda: "evict" in peek_at(looker, "stack") or "zombie" in peek_at(looker, "status")); changer = fork(lambda: os.chmod(M[1] + "/new", 0o600))
    is_fenced = lambda: any("node-0" in line for line in logged("marked dead"))
    places = set(); within(12, lambda: places.add(peek_at(daemon, "wchan")) or is_fenced() or "zombie" in peek_at(changer, "status")); fenced = is_fenced()
    signal_all(renderers, signal.SIGKILL); print(f"the daemon's thread was in {places}", *logged("marked dead")[:1], sep="\n")
    return fenced and any("freeing" in place for place in places)
refuse_loans()
run(main)
