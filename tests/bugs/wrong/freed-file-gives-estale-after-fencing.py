# needs: kind=waits cores=2 seconds=11
"""A file that a node has open is deleted and freed while that node is fenced. `getxattr` and `copy_file_range` on it then give ESTALE or ENOENT.
Right: EIO, as docs/semantics.md says and as `read` gives."""
from tools import *
def main():
    save(M[0] + "/texture", b"abc"), save(M[0] + "/frame", b"abc"); files = os.open(M[1] + "/frame", os.O_WRONLY), os.open(M[1] + "/texture", os.O_RDONLY)
    os.kill(pid("node-1"), signal.SIGSTOP), until(lambda: logged("its locks are free"))
    os.unlink(M[0] + "/texture"), os.unlink(M[0] + "/frame"), time.sleep(4), os.kill(pid("node-1"), signal.SIGCONT), until(lambda: logged("serving calls again", "node-1"))
    copy = os.open(M[1] + "/copy", os.O_CREAT | os.O_WRONLY)
    answers = [attempt(os.getxattr, files[0], "user.a") for _ in range(2)] + [attempt(os.copy_file_range, files[1], copy, 3) for _ in range(2)]
    print("getxattr twice, and copy_file_range twice, give", answers)
    return "ESTALE" in answers or "ENOENT" in answers
run(main)
