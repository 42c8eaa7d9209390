# needs: kind=waits cores=2 seconds=10
"""The level is raised while no node is mounted. Before any mounts, etcd is put back to a copy from just before, with the masters stopped. The farm is then at level 15 again.
Right: a raise cannot be undone (P252).
Cause: only etcd knew of the raise. The disk shows that etcd has forgotten something only once a node has written a record since.
With CONTROL=1 the nodes mount once in between."""
from upgraded import *


def main():
    assert level() == 15
    gw("down", DIR).check_returncode(), shutil.copytree(DIR + "/etcd-0", "/dev/shm/backup")
    gw("up", DIR, "--only", "etcd-0,store,master-0").check_returncode()
    until(lambda: gw("raise-level", "--config", DIR).returncode == 0, 100)
    if os.environ.get("CONTROL"): start()
    gw("down", DIR).check_returncode(), shutil.rmtree(DIR + "/etcd-0"), os.rename("/dev/shm/backup", DIR + "/etcd-0")
    keep_level(), start()
    return level() == 15


unpack(), keep_level(), run(main)
