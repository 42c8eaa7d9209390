# needs: kind=waits cores=2 seconds=70
"""The store is on btrfs and has one snapshot. Another file fills its host. A program then only sets a file's time and syncs it.
Every commit stops at once. The sync gives EIO after 25 s, and so do a read and a deletion on another node.
Right: reads and deletions go on, from the store's reserve (P53).
Cause: the snapshot is a copy of the store's whole folder, and btrfs shares the blocks of the file `reserve` too. So `Reserve::give_up_some` (crates/store/src/reserve.rs) frees nothing.
With CONTROL=1 the snapshot's copy of the reserve is emptied before the host fills."""
from tools import *
HOST, MEBIBYTES = "/dev/shm/host", 300


def timed(what, *call):
    began = time.time(); outcome = attempt(*call); print(f"{what}: {outcome}, after {time.time() - began:.1f} s")
    return outcome


def main():
    gw("down", DIR).check_returncode(), os.mkdir(HOST)
    subprocess.run(f"truncate -s 1G {HOST}.img && mkfs.btrfs -q {HOST}.img >/dev/null && mount -o loop {HOST}.img {HOST}", shell=True, check=True)
    os.unlink(DIR + "/formatted"), shutil.rmtree(DIR + "/etcd-0")   # so that the store makes its own files there
    text = open(DIR + "/cluster.toml").read()
    for name in "store", "snapshots": text = text.replace(f'folder = "{name}"', f'folder = "{HOST}/{name}"')
    with open(DIR + "/cluster.toml", "w") as file: file.write(text)
    start(), save(M[1] + "/texture", b"t" * 100000), save(M[3] + "/old", b"o" * 100000)
    cache = os.open(M[0] + "/cache", os.O_CREAT | os.O_WRONLY)
    def fill(byte):
        for at in range(MEBIBYTES): os.pwrite(cache, byte * (1 << 20), at << 20), os.fsync(cache)
    def touch():
        for _ in range(2000): os.utime(cache), os.fsync(cache)
    fill(b"1"), gw("snapshot", "create", "monday", "--config", DIR).check_returncode()
    if os.environ.get("CONTROL"): os.truncate(HOST + "/snapshots/monday/disk/reserve", 0)
    subprocess.run(f"cat /dev/zero >{HOST}/other", shell=True, stderr=subprocess.DEVNULL)
    outcomes = [timed("setting the time", touch), timed("a read on another node", lambda: len(open(M[2] + "/texture", "rb").read())),
                timed("a deletion on another node", os.unlink, M[2] + "/old")]
    print("the reserve has", os.path.getsize(HOST + "/store/reserve"), *logged("waits for room", "store")[:1])
    assert set(outcomes) <= {None, 100000, "EIO"}
    return "EIO" in outcomes


run(main, "--size", "2G")
