# needs: kind=waits cores=2 seconds=15
"""A node holds a file with `O_PATH`, and a directory, which another node removes while it is fenced. A `linkat` of that file, or of a live one into that directory,
gave ESTALE each time. Right: EIO, or the ENOENT that both give without a fencing."""
from tools import *
def link(file, folder):
    assert libc.linkat(file, b"", folder, b"again", 0x1000) == -1   # AT_EMPTY_PATH
    return errno.errorcode[ctypes.get_errno()]
def main():
    save(M[0] + "/frame", b"x"), save(M[0] + "/live", b"x"), os.mkdir(M[0] + "/folder")
    file, (live, folder, root) = os.open(M[1] + "/frame", os.O_PATH), [os.open(M[1] + name, os.O_RDONLY) for name in ("/live", "/folder", "")]
    os.kill(pid("node-1"), signal.SIGSTOP)
    os.unlink(M[0] + "/frame"), os.rmdir(M[0] + "/folder")
    until(lambda: logged("member removed")), time.sleep(3), os.kill(pid("node-1"), signal.SIGCONT)
    until(lambda: len(logged("joined", "node-1")) > 1)
    answers = [link(file, root), link(live, folder)]; print("the links give", answers)
    assert set(answers) <= {"EIO", "ENOENT", "ESTALE"}
    return "ESTALE" in answers
del M[2:]
run(main)
