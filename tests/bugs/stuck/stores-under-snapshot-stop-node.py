# needs: kind=waits cores=2 seconds=40
"""The store is on XFS and has one snapshot. A program rewrites a file through a mapping, with an `msync` after each mebibyte, until the store's host is full.
Nobody gets ENOSPC. The `msync` gives EIO after 25 s, and another node's read of that file waits as long, or fails too.
Right: "If it fills, writes give `ENOSPC` until you delete one" (backup.md), so a fault gives SIGBUS. Every store before it is kept, and reads go on (P53).
With CONTROL=1 the file is rewritten by `pwrite`."""
from tools import *
HOST, MEBIBYTES = "/dev/shm/host", 330


def timed(what, *call):
    began = time.time(); outcome = attempt(*call); print(f"{what}: {outcome}, after {time.time() - began:.1f} s")
    return outcome


def main():
    gw("down", DIR).check_returncode(), os.mkdir(HOST)
    subprocess.run(f"truncate -s 700M {HOST}.img && mkfs.xfs -q {HOST}.img && mount -o loop {HOST}.img {HOST}", shell=True, check=True)
    text = open(DIR + "/cluster.toml").read()
    for name in "store", "snapshots": text = text.replace(f'folder = "{name}"', f'folder = "{HOST}/{name}"')
    with open(DIR + "/cluster.toml", "w") as file: file.write(text)
    os.unlink(DIR + "/formatted"), shutil.rmtree(DIR + "/etcd-0")   # so that the store makes its own files there
    start(), save(M[0] + "/texture", b"t" * 100000)
    cache = os.open(M[0] + "/cache", os.O_CREAT | os.O_RDWR)
    def read(name): return len(open(M[2] + name, "rb").read(100000))
    def write(byte):
        for at in range(MEBIBYTES): os.pwrite(cache, byte * (1 << 20), at << 20), os.fsync(cache)
    def store(byte):
        synced = mmap.mmap(-1, 8)
        def job():
            view = mmap.mmap(cache, 0)
            for count in range(1, MEBIBYTES + 1):
                view.write(byte * (1 << 20))
                if error := attempt(view.flush): return getattr(errno, error)
                struct.pack_into("q", synced, 0, count << 20)
        end = wait(fork(job))
        if end != -signal.SIGBUS: return errno.errorcode.get(end)
        (length,) = struct.unpack("q", synced)
        with open(M[2] + "/cache", "rb") as file: assert length > 0 and file.read(length) == byte * length
        return "SIGBUS"
    write(b"1"), gw("snapshot", "create", "monday", "--config", DIR).check_returncode(), time.sleep(2)
    outcomes = [timed("the rewrite", write if os.environ.get("CONTROL") else store, b"2")]
    outcomes += [timed(f"another node's read of {name}", read, name) for name in ("/texture", "/cache")]
    print(*logged("waits for room")[:2], *logged("marked dead"), *logged("the block store failed"), sep="\n")
    assert set(outcomes) <= {"ENOSPC", "SIGBUS", 100000, "EIO"}
    return "EIO" in outcomes


run(main, "--size", "2G")
