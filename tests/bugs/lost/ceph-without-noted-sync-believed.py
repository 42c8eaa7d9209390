# needs: kind=waits cores=2 seconds=50
"""After a crash of every node and master, Ceph's image is rolled back by some seconds. etcd has not heard of the later state.
Right: the masters' notes have it refused."""
from going_back import *
def rbd(*words): subprocess.run(["rbd", "-c", DIR + "/ceph.conf", *words, "glockworks/volume@old"], check=True, capture_output=True, timeout=200)
# Ceph lets a client that has not heard of the snapshot write into it.
def take_copy(): rbd("snap", "create"), time.sleep(3)
def main():
    sync_and_crash(take_copy, []), rbd("snap", "rollback")
    return is_believed([])
run(main, "--disk", "ceph", "--size", "1G")
