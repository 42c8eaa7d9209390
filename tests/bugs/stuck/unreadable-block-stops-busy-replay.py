# needs: kind=waits cores=2 seconds=40
"""A node changes a file's mode at the end of a burst of other changes, and crashes, and the disk cannot read that file's inode. The replay needs it, and is tried for ever.
Right: the dead node's other files can be read."""
from bad_block import *
def main():
    save(M[1] + "/unlucky", b"x"); sector = os.stat(M[0] + "/unlucky").st_ino % 2**41
    leave_only_the_store(), start(), save(M[0] + "/file", b"synced")
    file = os.open(M[0] + "/unlucky", os.O_RDONLY)
    for number in range(54): save(f"{M[0]}/{number}", b""), os.setxattr(f"{M[0]}/{number}", "user.filler", os.urandom(60000))
    os.fchmod(file, 0o600), os.fsync(file), os.close(file)
    return stops_replay(sector * 512)
del M[2:]
run(main)
