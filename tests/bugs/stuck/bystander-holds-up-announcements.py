# needs: kind=waits cores=2 seconds=4
"""A node is frozen that has never seen a folder or its file. A `chown`, a rename and an `rmdir` of those wait until it has been fenced, since each calls every node.
Right: they return at once, and the node that does know them sees each change."""
from tools import *
def main():
    os.makedirs(M[0] + "/job/old"), save(M[0] + "/job/frame", b""), os.chown(M[0] + "/job/frame", 6, 6)
    frame = os.open(M[1] + "/job/frame", os.O_PATH); os.chdir(M[1] + "/job/old")
    # So that node 1 has neither lock when the changes come.
    os.utime(M[0] + "/job/old", (1, 1)), os.chmod(M[0] + "/job/old", 0o750), os.chmod(M[0] + "/job/frame", 0o640)
    os.kill(pid("node-3"), signal.SIGSTOP)
    os.chown(M[0] + "/job/frame", 7, 7); assert wait(fork(lambda: os.chmod(f"/proc/self/fd/{frame}", 0o600), user=7)) == 0
    os.rename(M[0] + "/job/old", M[0] + "/job/new"); until(lambda: os.getcwd().endswith("/new"), 1)
    os.rmdir(M[0] + "/job/new"); assert attempt(os.getcwd) == "ENOENT"
    fenced = logged("marked dead"); os.kill(pid("node-3"), signal.SIGCONT)
    return fenced
run(main)
