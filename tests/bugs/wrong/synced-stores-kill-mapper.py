# needs: kind=waits cores=4 seconds=8
"""A program's only store to a mapping has been synced. A fencing then loses another program's `touch` of that file. Right: the first goes on, since no store was lost.
One whose store had been written back, but not committed, is killed."""
from holders import *
def store(name): file = os.open(f"{M[0]}/{name}", os.O_RDWR); view = mmap.mmap(file, 4096); view[:3] = b"old"; return file, view
def synced(): _, view = store("synced"); view.flush(), mark("synced"), marker("go"), os._exit(0)
def unsynced(other):
    (file, _view), daemon = store("unsynced"), pid("node-0"); assert libc.sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), 7) == 0
    os.utime(other), os.kill(daemon, signal.SIGSTOP), idle("unsynced")   # before the next commit
def main():
    for name in "synced", "unsynced": save(f"{M[0]}/{name}", bytes(4096))
    file = os.open(M[0] + "/synced", os.O_RDONLY); safe = fork(synced); marker("synced")
    loser = fork(lambda: unsynced(file)); marker("unsynced")
    lose_locks("pause"); assert attempt(os.fsync, file) == "EIO"
    mark("go"); end = wait(safe); print("the mapper ended with", end)
    assert open(M[1] + "/synced", "rb").read(3) == b"old" and was_killed(loser, "stores")
    return bool(end)
del M[2:]
run(main, "--size", "1G")
