# needs: kind=waits cores=2 seconds=15
"""The store's log is damaged before its last syncs, and the operator does all that the store says to give those up. Nodes then refused it as an old copy.
Right: the volume mounts."""
from going_back import *
LOG = DIR + "/store/log"
def refusal_after_damage(turn: int) -> str | None:
    """None if a checkpoint had passed the damage."""
    file, values = os.open(M[0] + "/counter", os.O_CREAT | os.O_WRONLY), [b"turn %d, value %02d" % (turn, n) for n in range(8)]
    for value in values: os.write(file, value * 512), os.fsync(file)
    time.sleep(0.3), kill_together(KEEPERS + ["node-0", "store"]), attempt(os.close, file)
    with open(LOG, "r+b") as log: log.seek(log.read().index(values[2] * 8) // 4096 * 4096 - 8192), log.write(b"\x5a" * 12288)
    up = gw("up", DIR)
    assert up.returncode == 0 or "skip-damaged-log" in up.stderr, up.stderr
    return up.stderr if up.returncode else None
def main():
    advice = next(filter(None, map(refusal_after_damage, range(20)))); gw("down", DIR)
    if "empty etcd" in advice: shutil.rmtree(DIR + "/etcd-0")
    open(DIR + "/store/skip-damaged-log", "w").close(), gw("fsck", "--config", DIR)
    up = gw("up", DIR); print(up.stderr)
    assert up.returncode == 0 or logged("old copy") or logged("old or empty")
    return up.returncode != 0
run(main, "--size", "1G")
