# needs: kind=waits cores=2 seconds=29
"""A node changes a file's mode and crashes, and the disk cannot read that file's inode. The replay needs it, and is tried for ever, so the dead node keeps all its locks.
Right: the dead node's other files can be read."""
from bad_block import *
def main():
    save(M[1] + "/unlucky", b"x"); sector = os.stat(M[0] + "/unlucky").st_ino % 2**41
    leave_only_the_store(), start()
    file = os.open(M[0] + "/unlucky", os.O_RDONLY); os.fchmod(file, 0o600), os.fsync(file), os.close(file)
    save(M[0] + "/file", b"synced"), start_store_with_bad_block(sector * 512)
    save(M[0] + "/other", b"x"), os.kill(pid("node-0"), signal.SIGKILL)
    found = attempt(lambda: open(M[1] + "/file", "rb").read()); print(found, *logged("recovery failed")[-1:])
    assert found == b"synced" or found == "EIO" and logged("recovery failed")
    return found == "EIO"
del M[2:]
run(main, "--size", "1G")
