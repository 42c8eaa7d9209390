# needs: kind=waits cores=2 seconds=15
"""The machine's /run is full, and a job changes more files than the node's list of unsynced files has room for. Its daemon then crashes.
A store is lost, and its file's `fsync` gives 0. Right: each change is refused, or else its loss is reported. Changes work again once there is room."""
from holders import *
import resource
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "none", "/run"], check=True)   # in this script's own mounts
NAMES = [f"/{number}" for number in range(600)]
def fill_run():
    filler = os.open("/run/filler", os.O_CREAT | os.O_WRONLY)
    while attempt(os.write, filler, bytes(4096)) != "ENOSPC": pass
    os.close(filler)
def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (2048, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    for name in NAMES + ["/written"]:
        with open(M[1] + name, "wb") as file: file.write(b"old")
    assert libc.syncfs(os.open(M[1], os.O_RDONLY)) == 0
    source, views = os.memfd_create("source"), []; os.write(source, b"new")
    def store(name):   # a mapping keeps its file listed. The kernel makes the store, so that a refusal is no signal
        file = os.open(M[0] + name, os.O_RDWR); views.append(mmap.mmap(file, 3)), os.close(file)
        return attempt(os.preadv, source, [views[-1]], 0) == 3
    write = lambda: attempt(os.write, os.open(M[0] + "/written", os.O_WRONLY), b"new")
    fill_run()
    accepted, while_full = [name for name in NAMES if store(name)], write()
    os.unlink("/run/filler"); assert write() == 3
    lose_locks("crash")
    lost = [name for name in accepted if open(M[0] + name).read() == "old"]
    def sync(name):
        with open(M[0] + name) as file: return attempt(os.fsync, file)
    hidden = [name for name in lost if sync(name) is None]
    print(f"{len(accepted)} stores were accepted, {len(lost)} lost, and {len(hidden)} of those hidden. A write gave {while_full}")
    assert lost and (hidden or while_full == "EIO")
    return hidden
del M[2:]
run(main, "--size", "1G")
