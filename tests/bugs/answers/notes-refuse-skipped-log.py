# needs: kind=waits cores=2 seconds=15
"""The store's log is damaged before its last syncs, and the operator does all that the store says to give those up. Nodes then refused it as an old copy.
Right: the volume mounts."""
from going_back import *
LOG = DIR + "/store/log"
def is_refused_after_damage(turn: int) -> bool:
    """Not if a checkpoint had passed the damage."""
    file, values = os.open(M[0] + "/counter", os.O_CREAT | os.O_WRONLY), [b"turn %d, value %02d" % (turn, n) for n in range(8)]
    for value in values: os.pwrite(file, value, 0), os.fsync(file)
    time.sleep(0.3), kill_together(KEEPERS + ["node-0", "store"]), attempt(os.close, file)
    with open(LOG, "r+b") as log: log.seek(log.read().index(values[2]) // 4096 * 4096 - 8192), log.write(b"\x5a" * 12288)
    gw("up", DIR, "--only", "store")
    if logged("skip-damaged-log", "store"): return True
    return start()
def main():
    assert any(map(is_refused_after_damage, range(20)))
    if logged("empty etcd", "store"): shutil.rmtree(DIR + "/etcd-0")
    open(DIR + "/store/skip-damaged-log", "w").close(), gw("fsck", "--config", DIR)
    up = gw("up", DIR); print(up.stderr)
    assert up.returncode == 0 or logged("old copy") or logged("old or empty")
    return up.returncode != 0
run(main, "--size", "1G")
