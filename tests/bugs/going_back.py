"""A crash of everything, after which a disk comes back without a sync that is older than the manual's window."""
from power import *
del M[1:]
WINDOW, MASTERS = 1.5, KEEPERS[1:]


def notes() -> list[bytes]:
    return [attempt(lambda: open(f"{DIR}/{name}.notes", "rb").read()) for name in MASTERS]


def sync_and_crash(take_copy, others: list[str]) -> None:
    """etcd is frozen from before the copy, so it cannot tell that the copy is old."""
    save(M[0] + "/monday", b"frame"), time.sleep(1), os.kill(pid("etcd-0"), signal.SIGSTOP)
    take_copy(), save(M[0] + "/tuesday", b"frame"), time.sleep(WINDOW)
    # The window is a promise about a machine with time to spare. The simulator holds it exactly.
    for _ in range(3):
        before = notes(); save(M[0] + "/later", b"frame")
        within(5, lambda: all(old != new for old, new in zip(before, notes())))
    kill_together(KEEPERS + ["node-0", *others])


def is_believed(others: list[str]) -> bool:
    """Starts everything, and says whether the volume is served without its last syncs."""
    refusals = lambda: len(logged("old or empty", "node") + logged("old copy", "node"))
    before = refusals()
    gw("up", DIR, "--only", ",".join(KEEPERS + others)).check_returncode(), gw("up", DIR, "--only", "node-0")
    until(lambda: refusals() > before or os.path.exists(M[0] + "/monday"), 120)
    if refusals() > before: return False
    print("the volume has", names := os.listdir(M[0])); assert "tuesday" not in names
    return True
