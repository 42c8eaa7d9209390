# needs: kind=waits cores=2 seconds=10
"""Programs on a hard mount wait for a lock. The disk goes, and the node's lease with it. They are then killed, but cannot end until the disk is back.
Right: they end meanwhile. One that is not killed goes on waiting, and gets the lock when it is free."""
from hard_mounts import *
SIGNALS = [signal.SIGKILL, signal.SIGINT]


def wait_for_lock() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    fcntl.flock(os.open(M[0] + "/lock", os.O_RDWR), fcntl.LOCK_EX)


def main() -> bool:
    remount_hard(0, "disk_outage = 0")
    held = os.open(M[1] + "/lock", os.O_CREAT | os.O_RDWR); fcntl.flock(held, fcntl.LOCK_EX)
    spared, *victims = waiters = [fork(lambda: os.close(held) or wait_for_lock()) for _ in range(3)]
    until(lambda: all("fuse_setlk" in open(f"/proc/{it}/stack").read() for it in waiters)), time.sleep(1)

    os.kill(pid("store"), signal.SIGSTOP), until(lambda: logged("the node has no lease", "hard-0"))
    for victim, number in zip(victims, SIGNALS): os.kill(victim, number)
    have_ended = lambda: [ending_of(it) for it in victims] == SIGNALS
    with contextlib.suppress(TimeoutError): until(have_ended, 20)
    if not have_ended(): return True
    assert ending_of(spared) is None
    os.kill(pid("store"), signal.SIGCONT), fcntl.flock(held, fcntl.LOCK_UN)
    until(lambda: ending_of(spared) is not None); assert ending_of(spared) == 0
    return False


del M[2:]
run(main)
