# needs: kind=busy cores=4 seconds=6
"""A program appends to a file. Its node crashes and is started again, and the program opens the file and syncs it.
Right: the append is there, or the sync fails, once, even after a second crash. A file that a sync had confirmed just before the crash raises no alarm."""
from tools import *
sync = lambda name, node=0: attempt(os.fsync, os.open(M[node] + name, os.O_RDONLY))
def append(name, flags=os.O_WRONLY):
    file = os.open(M[0] + name, flags | os.O_APPEND); assert os.write(file, b"new") == 3
    return file
def crash():
    removals = len(logged("member removed", "master")); os.kill(pid("node-0"), signal.SIGKILL)
    until(lambda: len(logged("member removed", "master")) > removals); assert gw("up", DIR).returncode == 0
def main():
    confirmed = ["/idle", "/synced", "/mappable", "/synchronous", "/synced-elsewhere"]
    os.mkdir(M[0] + "/folder")
    for name in confirmed + ["/log", "/second-log"]: save(M[0] + name, b"old")
    for name in "/synced", "/mappable": os.fsync(append(name, os.O_RDWR if name == "/mappable" else os.O_WRONLY))
    append("/synchronous", os.O_WRONLY | os.O_DSYNC)
    append("/synced-elsewhere"); assert sync("/synced-elsewhere", 1) is None
    for name in "/log", "/second-log": append(name)   # a close would commit it
    os.mkdir(M[0] + "/folder/new")
    crash()
    for name in confirmed + ["/"]: assert sync(name) is None, f"a false alarm for {name}"
    is_lost = lambda name: open(M[1] + name).read() == "old"
    hidden = {"file": sync("/log") is None and is_lost("/log"), "folder": sync("/folder") is None and not os.listdir(M[1] + "/folder")}
    assert sync("/log") is None and sync("/folder") is None, "the error is given once"
    crash()
    assert sync("/log") is None, "that loss has been reported"
    hidden["after two crashes"] = sync("/second-log") is None and is_lost("/second-log")
    print("which syncs hid a loss:", hidden)
    return any(hidden.values())
run(main, "--size", "1G")
