# needs: kind=waits cores=2 seconds=12
"""One bit of the group map has gone bad, on a volume that is nearly empty. Every group's own header is sound, or was never written.
Every create gives ENOSPC. Right: writes go on, and a repair then keeps what they wrote."""
from tools import *


def main():
    save(M[0] + "/old", bytes(1 << 20)), leave_only_the_store()
    flip(journal(struct.unpack_from("<I", peek(0), 32)[0]) + 500)
    assert gw("up", DIR).returncode == 0
    outcomes = [attempt(save, f"{mount}/new-{number}", b"x" * 9000) for number, mount in enumerate(M)]
    print("new files:", outcomes)
    if "ENOSPC" in outcomes: return True
    assert not any(outcomes) and logged("damaged")
    leave_only_the_store(); repair = gw("fsck", "--config", DIR, "--repair", "--yes"); print(repair.stdout)
    assert repair.returncode == 0 and "loss:" not in repair.stdout and gw("fsck", "--config", DIR).returncode == 0 and gw("up", DIR).returncode == 0
    assert all(open(f"{M[0]}/new-{number}", "rb").read() == b"x" * 9000 for number in range(len(M)))
    return False


run(main, "--size", "100G")
