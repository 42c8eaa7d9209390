# needs: kind=waits cores=2 seconds=12
"""Collectors on node 1 have files open. Node 0 changes each in another way, and crashes together with a master. A collector's sync gives 0 though the change is gone.
Right: the change is there, or one sync through each handle fails. No sync fails for a file that was synced, or was last written long before."""
from holders import *
SIZE = 2 * 4096
def main():
    collectors, kept = {}, []
    # A node's entry in a file's record goes with that file.
    save(M[0] + "/gone", b"old"); other, own = os.open(M[1] + "/gone", os.O_RDONLY), os.open(M[0] + "/gone", os.O_WRONLY)
    os.write(own, b"new"), os.close(own), os.close(other), os.unlink(M[0] + "/gone"), time.sleep(1)
    assert libc.syncfs(os.open(M[0], os.O_RDONLY)) == 0
    def prepare(name, host=None):
        save(f"{M[2]}/{name}", bytes(SIZE))
        collectors[name] = [os.open(f"{M[1]}/{name}", os.O_RDWR) for _ in range(2)]; files = [os.open(f"{M[0]}/{name}", os.O_RDWR), collectors[name][0]]
        if host is not None:
            for file in files * 4: os.utime(file)
            os.fchmod(files[1 - host], 0o600), os.utime(files[host])   # the first to come back after a `chmod` is the host
        return files[0]
    def store(file): kept.append(mmap.mmap(file, SIZE)); kept[-1][:3] = b"new"
    os.write(prepare("written long before"), b"new"); calm = {name: prepare(name) for name in ("written", "synced", "stored", "cut")}
    time.sleep(6)
    store(prepare("stored, and synced by another", host=1)), os.fsync(collectors["stored, and synced by another"][0])
    store(prepare("stored by the host", host=0)), store(prepare("stored by a guest", host=1)), store(calm["stored"])
    os.write(calm["synced"], b"new"), os.fsync(calm["synced"])
    os.write(calm["written"], b"..."), os.write(calm["cut"], b"...")
    os.write(calm["written"], b"new"), os.ftruncate(calm["cut"], SIZE + 1)
    os.kill(pid("node-0"), signal.SIGKILL), os.kill(pid("master-0"), signal.SIGKILL)
    hidden = []
    for name, (first, second) in collectors.items():
        other_sync = mmap.mmap(second, SIZE).flush if name.startswith("stored") else lambda: os.fdatasync(second)
        errors, again = [attempt(os.fsync, first), attempt(other_sync)], [attempt(os.fsync, first), attempt(other_sync)]
        data = open(f"{M[2]}/{name}", "rb").read(); is_there = len(data) > SIZE if name == "cut" else b"new" in data
        print(f"{name}: the syncs gave {errors}, and the change is {'there' if is_there else 'gone'}")
        assert again == [None, None] and os.listxattr(first) == []
        assert errors == [None, None] and is_there or "synced" not in name and "long" not in name
        if not is_there and errors != ["EIO", "EIO"]: hidden.append(name)
        os.close(first)
    return hidden
del M[3:]
run(main, "--size", "1G")
