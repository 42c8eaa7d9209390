# needs: kind=waits cores=2 seconds=10
"""The machine's /run is full, and a job stores to more mapped files than the node's list of unsynced files has room for. Stores are refused, though the volume has room.
Right: each succeeds, as it does once /run has room again."""
from tools import *
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "none", "/run"], check=True)   # in this script's own mounts


def main():
    def view(number):
        save(path := f"{M[0]}/{number}", b"old")
        with open(path, "r+b") as file: return mmap.mmap(file.fileno(), 3)
    views, source = [view(number) for number in range(600)], os.memfd_create("source"); os.write(source, b"new")
    is_stored = lambda view: attempt(os.preadv, source, [view], 0) == 3   # the kernel makes the store, so that a refusal is no signal
    subprocess.run("cat /dev/zero >/run/filler", shell=True, stderr=subprocess.DEVNULL)
    refused = [view for view in views if not is_stored(view)]; print(len(refused), "stores were refused")
    os.unlink("/run/filler"); assert all(map(is_stored, refused))
    return refused


del M[1:]
run(main, "--size", "1G")
