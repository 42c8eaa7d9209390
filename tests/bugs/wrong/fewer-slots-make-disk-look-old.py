# needs: kind=waits cores=2 seconds=12
"""`format --force --slots N` keeps the ledger, so that the cluster does not take the disk for an old one. But its newest record may be in a slot past the new N.
Every node then refused the volume that had just been made: "refusing an old or empty disk". Right: the format is refused with nothing changed, and after
either way out that it names the volume mounts, and does so again."""
from tools import *
def format_with(slots): return gw("format", "--force", "--slots", str(slots), "--config", DIR + "/cluster.toml")
def is_refused_as_old():
    for name in "first", "second":
        up = gw("up", DIR, "--nodes", "1"); print(up.stderr)
        if "refusing an old" in up.stderr: return True
        assert up.returncode == 0
        save(f"{M[0]}/{name}", b"!"); assert gw("down", DIR).returncode == 0
def main():
    save(M[0] + "/frame", b"kept")
    others = [f"node-{n}" for n in range(4) if slot_of(f"node-{n}") != 3]; assert len(others) == 3
    for node in others: stop(node)
    leave_only_the_store()
    if (fewer := format_with(2)).returncode == 0: return is_refused_as_old()
    assert "--slots 4 or more" in fewer.stderr and "empty etcd" in fewer.stderr, fewer.stderr
    assert format_with(3).returncode and " 1 files" in gw("fsck", "--config", DIR).stdout
    assert format_with(4).returncode == 0
    if is_refused_as_old(): return True
    for folder in *glob.glob(DIR + "/etcd-?"), DIR + "/store": shutil.rmtree(folder)
    assert format_with(2).returncode == 0
    return is_refused_as_old()
run(main, "--size", "1G")
