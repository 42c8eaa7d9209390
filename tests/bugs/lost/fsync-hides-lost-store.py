# needs: kind=busy cores=4 seconds=3
"""A program stores to a mapping. Its node crashes before the page is written back, and is started again. The file is opened again and synced.
Right: the store is there, or the sync fails, as it does after a fencing."""
from tools import *
def main():
    save(M[0] + "/table", b"old")
    view = mmap.mmap(os.open(M[0] + "/table", os.O_RDWR), 3); view[:] = b"new"
    os.kill(pid("node-0"), signal.SIGKILL); until(lambda: logged("member removed", "master")); assert gw("up", DIR).returncode == 0
    assert attempt(view.flush), "the mapping's own sync must fail"
    error, found = attempt(os.fsync, os.open(M[0] + "/table", os.O_RDONLY)), open(M[1] + "/table").read()
    print(f"fsync: {error}; the file has {found!r}")
    return error is None and found == "old"
run(main, "--size", "1G")
