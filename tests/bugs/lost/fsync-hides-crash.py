"""A program appends to a file and closes it. Its node crashes and is started again, and the program opens the file and syncs it.
Right: the append is there, or the sync fails, as it does after a fencing."""
from tools import *
def main():
    save(M[0] + "/log", b"old")
    with open(M[0] + "/log", "a") as file: file.write("new")
    os.kill(pid("node-0"), signal.SIGKILL); until(lambda: logged("member removed", "master")); assert gw("up", DIR).returncode == 0
    error, found = attempt(os.fsync, os.open(M[0] + "/log", os.O_RDONLY)), open(M[1] + "/log").read()
    print(f"fsync: {error}; the file has {found!r}")
    return error is None and found == "old"
run(main, "--size", "1G")
