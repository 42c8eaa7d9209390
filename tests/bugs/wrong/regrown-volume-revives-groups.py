# needs: kind=waits cores=2 seconds=9
"""The disk is backed up, the volume is grown and used, and then the backup is copied back over the larger disk. `fsck` is clean.
When the volume is grown again, nodes take the abandoned groups past its old end for their own, and `fsck` finds it damaged.
Right: the new groups are empty, and the volume stays clean."""
from tools import *
CONFIG = "--config", DIR + "/cluster.toml"


def fill(name):
    """After a restart, nodes choose among all the groups."""
    assert gw("down", DIR).returncode == 0; start()
    for n, mount in enumerate(M):
        os.mkdir(f"{mount}/{name}-{n}")
        for file in range(20): save(f"{mount}/{name}-{n}/{file}", bytes(50000))


def main():
    disk = f"nbd://{open(DIR + '/run/store.ip').read().strip()}:7400"
    leave_only_the_store(), subprocess.run(["nbdcopy", disk, "/dev/shm/backup"], check=True), start()
    assert "Grew" in gw("grow", "--size", "4G", *CONFIG).stdout
    fill("abandoned")
    leave_only_the_store(), subprocess.run(["nbdcopy", "--flush", "/dev/shm/backup", disk], check=True)
    assert gw("down", DIR).returncode == 0; shutil.rmtree(DIR + "/etcd-0")
    assert gw("fsck", *CONFIG).returncode == 0
    start(); assert "--wipe-old-groups" in gw("grow", *CONFIG).stderr
    assert "Grew" in gw("grow", "--wipe-old-groups", *CONFIG).stdout
    fill("new")
    assert gw("down", DIR).returncode == 0
    check = gw("fsck", *CONFIG); print(*check.stdout.splitlines()[-4:], check.stderr, sep="\n")
    assert check.returncode == 0 or "damaged" in check.stdout + check.stderr
    return check.returncode


run(main, "--size", "1G", "--no-tls")
