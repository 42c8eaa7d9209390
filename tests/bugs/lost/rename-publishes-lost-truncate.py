# needs: kind=waits cores=2 seconds=10
"""A job shortens one synced draft and punches another, and renames each over the last good frame. Its node is fenced before the renames, which succeed.
The changes are lost, so the frames are the drafts, and no call has failed. Right (P201): the rename fails, or the frame has the change."""
from tools import *
OLD, DRAFT, KEEP_SIZE_AND_PUNCH = b"old" * 4000, b"new" * 8000, 3
RIGHT = {"short": DRAFT[:12000], "punched": bytes(8192) + DRAFT[8192:]}
def main():
    for name in RIGHT: save(f"{M[1]}/{name}", OLD), save(f"{M[0]}/{name}.tmp", DRAFT)
    short, punched = (os.open(f"{M[0]}/{name}.tmp", os.O_WRONLY) for name in RIGHT)
    os.ftruncate(short, 12000); assert libc.fallocate(punched, KEEP_SIZE_AND_PUNCH, ctypes.c_long(0), ctypes.c_long(8192)) == 0
    os.close(short), os.close(punched)
    daemon = pid("node-0")
    os.kill(daemon, signal.SIGSTOP), gw("fence", "node-0", "--config", DIR).check_returncode(), os.kill(daemon, signal.SIGCONT)
    def is_wrong(name):
        error = attempt(os.rename, f"{M[0]}/{name}.tmp", f"{M[0]}/{name}")
        with open(f"{M[1]}/{name}", "rb") as frame: data = frame.read()
        print(name, "gave", error, "and is the draft" * (data == DRAFT)); assert error in (None, "EIO")
        return data not in (OLD, RIGHT[name])
    return any([is_wrong(name) for name in RIGHT])
del M[2:]
run(main, "--size", "1G")
