# needs: kind=waits cores=2 seconds=29
"""A node changes a file's mode and crashes, and the disk cannot read that file's inode. The replay needs it, and is tried for ever, so the dead node keeps all its locks.
Right: the dead node's other files can be read, and the change is kept."""
from bad_block import *
def main():
    save(M[1] + "/unlucky", b"x"); sector = os.stat(M[0] + "/unlucky").st_ino % 2**41
    leave_only_the_store(), start()
    file = os.open(M[0] + "/unlucky", os.O_RDONLY); os.fchmod(file, 0o600), os.fsync(file), os.close(file)
    save(M[0] + "/file", b"synced")
    if stops_replay(sector * 512): return True
    os.kill(pid("store"), signal.SIGKILL), time.sleep(0.2), gw("up", DIR, "--only", "store")
    assert os.stat(M[1] + "/unlucky").st_mode & 0o777 == 0o600 and open(M[1] + "/unlucky", "rb").read() == b"x"
del M[2:]
run(main, "--size", "1G")
