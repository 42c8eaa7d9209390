# needs: kind=waits cores=2 seconds=65
"""The store is killed, and is away for 40 s, or for $OUTAGE. Every job that needs it dies with `EIO` after 25 s.
Right: on a hard mount its calls wait, it keeps its lock, and a signal can end it meanwhile. The third node is soft, still fails in time, and is then killed.
On the second node the masters do not bridge the lease, so there the supervisor holds the calls."""
from hard_mounts import *
OUTAGE, HARD = int(os.environ.get("OUTAGE", 40)), [0, 1]


def render(node, steps, is_over):
    """Any error ends it, and so does `SIGBUS`."""
    lock = os.open(f"{M[node]}/lock-{node}", os.O_CREAT | os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX)
    log, frame = os.open(M[node] + "/log", os.O_WRONLY | os.O_APPEND), mmap.mmap(os.open(M[node] + "/frame", os.O_RDWR), 0)
    while not is_over[0]:
        step = steps[node] + 1
        save(f"{M[node]}/new-{node}", bytes([step])), os.rename(f"{M[node]}/new-{node}", f"{M[node]}/out-{node}")
        frame[node << 12] = step; frame.flush(node << 12, 4096), os.write(log, bytes([node, step]))
        steps[node] = step; time.sleep(0.2)
    os.fsync(log)


def sync_for_ever(node, name):
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    file = os.open(f"{M[node]}/{name}-{node}", os.O_CREAT | os.O_WRONLY)
    while True: os.pwrite(file, b"x", 0), os.fsync(file), time.sleep(0.1)


def main():
    remount_hard(0, ""), remount_hard(1, "disk_outage = 0")
    save(M[2] + "/log", b""), save(M[2] + "/frame", bytes(2 << 12))
    steps, is_over = mmap.mmap(-1, 2), mmap.mmap(-1, 1)
    jobs = [fork(lambda: render(node, steps, is_over)) for node in HARD]
    victims = {fork(lambda: sync_for_ever(node, number.name)): number for node in HARD for number in (signal.SIGKILL, signal.SIGINT)}
    soft = fork(lambda: attempt(sync_for_ever, 2, "soft") == "EIO" and 5)
    until(lambda: min(steps[:]) >= 3 and len(os.listdir(M[2])) >= 11)

    os.kill(pid("store"), signal.SIGKILL); back_at = time.time() + OUTAGE
    until(lambda: ending_of(soft) is not None); assert ending_of(soft) == 5
    os.kill(pid("node-2"), signal.SIGKILL), time.sleep(5)
    assert logged("the node has no lease", "hard-1") and not logged("the node has no lease", "hard-0")
    if any(ending_of(it) is not None for it in [*jobs, *victims]): print("a job has died"); return True
    for victim, number in victims.items(): os.kill(victim, number)
    until(lambda: all(ending_of(victim) == number for victim, number in victims.items()))
    time.sleep(max(0, back_at - time.time())); before = steps[:]

    gw("up", DIR, "--only", "store").check_returncode()
    until(lambda: all(steps[node] >= before[node] + 3 or ending_of(jobs[node]) is not None for node in HARD))
    is_held = lambda node: attempt(fcntl.flock, os.open(f"{M[1 - node]}/lock-{node}", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
    held = [is_held(node) for node in HARD]; is_over[0] = 1; endings = [wait(it) for it in jobs]
    print("the jobs ended with", endings, "and their locks were held:", held)
    if any(endings) or not all(held): return True
    for node in HARD:
        log, frame, out = [open(f"{M[1 - node]}/{name}", "rb").read() for name in ("log", "frame", f"out-{node}")]
        assert [step for writer, step in zip(log[::2], log[1::2]) if writer == node] == list(range(1, steps[node] + 1))
        assert frame[node << 12] == steps[node] == out[0]
    assert not logged("this incarnation is over", "hard")


del M[3:]
run(main, "--size", "1G")
