# needs: kind=waits cores=2 seconds=20
"""A program overwrites a file in place without a pause, and a snapshot is taken meanwhile. The store's host, on XFS, has 90 MiB to spare.
The overwrites fill the host before the store or the node knows of the snapshot. The commit waits for room, and the sync gives EIO after 25 s.
Right: the write gives ENOSPC while the store's reserve is whole (P53).
Cause: the store looked for snapshots once a second, and a node that only overwrote asked the store once a second."""
from tools import *
HOST, MEBIBYTES, SPARE = "/dev/shm/host", 200, 90 << 20


def main():
    gw("down", DIR).check_returncode(), os.mkdir(HOST)
    subprocess.run(f"truncate -s 700M {HOST}.img && mkfs.xfs -q {HOST}.img && mount -o loop {HOST}.img {HOST} && mv {DIR}/store {HOST}", shell=True, check=True)
    text = open(DIR + "/cluster.toml").read()
    for name in "store", "snapshots": text = text.replace(f'folder = "{name}"', f'folder = "{HOST}/{name}"')
    with open(DIR + "/cluster.toml", "w") as file: file.write(text)
    start()
    cache = os.open(M[0] + "/cache", os.O_CREAT | os.O_WRONLY)
    def fill(byte: bytes) -> None:
        for at in range(MEBIBYTES): os.pwrite(cache, byte * (1 << 20), at << 20), at % 8 == 7 and os.fsync(cache)
    fill(b"1")
    os.posix_fallocate(os.open(HOST + "/other", os.O_CREAT | os.O_WRONLY), 0, shutil.disk_usage(HOST).free - SPARE)
    snapshot = threading.Thread(target=gw, args=("snapshot", "create", "monday", "--config", DIR))
    snapshot.start()
    while (overwrite := attempt(fill, b"2")) is None and snapshot.is_alive(): pass
    overwrite = overwrite or attempt(fill, b"3")
    snapshot.join()
    assert os.path.exists(HOST + "/snapshots/monday/disk")
    print("the overwrite:", overwrite, *(waits := logged("waits for room", "node-0")[:1]))
    assert overwrite in ("ENOSPC", "EIO")
    return overwrite == "EIO" or waits


run(main, "--size", "2G")
