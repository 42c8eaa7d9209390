# needs: kind=waits cores=2 seconds=10
"""A daemon crashes and loses a store. The next cannot read its list of unsynced files, takes that for empty, and `fsync` gives 0.
Right: it does not mount, and says why. One that can read the list then reports the loss."""
from holders import *
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)   # in this script's own mounts
def main():
    save(M[0] + "/f", b"old"); view = mmap.mmap(os.open(M[0] + "/f", os.O_RDWR), 3); view[:] = b"new"
    [path] = [it for it in glob.glob("/run/glockworks/*.inodes") if any(open(it, "rb").read())]
    def spoil_one_start():
        until(lambda: is_dead(pid("node-0")))
        os.rename(path, "/run/list"), os.symlink(path, path)   # reading it gives ELOOP
        if gw("up", DIR).returncode != 0:
            assert logged("cannot use the records", "node-0")
            os.rename("/run/list", path)
    lose_locks("crash", spoil_one_start)
    error, found = attempt(os.fsync, os.open(M[0] + "/f", os.O_RDONLY)), open(M[1] + "/f").read()
    print(f"fsync gave {error}, and the file has {found!r}"); assert found == "old"
    return error is None
del M[2:]
run(main, "--size", "1G")
