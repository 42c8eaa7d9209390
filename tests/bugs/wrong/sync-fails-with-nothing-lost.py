# needs: kind=waits cores=2 seconds=5
"""A node is fenced when all of its changes have been synced. Right: no sync fails afterwards, since an error says that something was lost."""
from tools import *
def main():
    os.mkdir(M[0] + "/shot"); folder, frame = os.open(M[0] + "/shot", os.O_RDONLY), os.open(M[0] + "/shot/frame", os.O_CREAT | os.O_RDWR)
    os.write(frame, bytes(8192))
    os.fchmod(frame, 0o600), os.setxattr(frame, "user.a", b"1"); os.fsync(frame), os.fsync(folder); assert libc.syncfs(folder) == 0
    joins = len(logged("joined", "node-0")); assert gw("fence", "--config", DIR, "node-0").returncode == 0
    until(lambda: len(logged("joined", "node-0")) > joins and attempt(os.listdir, M[0] + "/shot") == ["frame"])
    answers = {"old file": attempt(os.fsync, frame), "old directory": attempt(os.fsync, folder),
               "new file": attempt(lambda: os.fsync(os.open(M[0] + "/shot/frame", os.O_RDONLY))),
               "whole mount": errno.errorcode[ctypes.get_errno()] if libc.syncfs(os.open(M[0], os.O_RDONLY)) else None}
    print(answers)
    return any(answers.values())
run(main)
