# needs: kind=waits cores=2 seconds=12
"""`format --force --slots N` keeps the ledger, so that the cluster does not take the disk for an old one. But its newest record may be in a slot past the new N.
Every node then refuses the volume that has just been made: "refusing an old or empty disk". Right: it mounts, and does so again."""
from tools import *


def main():
    others = [f"node-{n}" for n in range(4) if slot_of(f"node-{n}") != 3]; assert len(others) == 3
    for node in others: stop(node)
    leave_only_the_store()
    assert gw("format", "--force", "--slots", "2", "--config", DIR + "/cluster.toml").returncode == 0
    for name in "first", "second":
        up = gw("up", DIR, "--nodes", "1"); print(up.stderr)
        if "refusing an old" in up.stderr: return True
        assert up.returncode == 0
        save(f"{M[0]}/{name}", b"!"); assert gw("down", DIR).returncode == 0


run(main, "--size", "1G")
