# needs: kind=waits cores=2 seconds=10
"""Node 1 has a directory and a file open. Node 0 renames in the one and changes the other, node 1 then syncs both, and node 0 crashes.
Right: as on one machine, a sync covers the changes that had returned before it, so all are kept."""
from tools import *
def main():
    os.mkdir(M[0] + "/d"); save(M[0] + "/d/old", b""), save(M[0] + "/f", b"old")
    handles = [os.open(M[1] + name, os.O_RDONLY) for name in ("/d", "/f")]
    writer = os.open(M[0] + "/f", os.O_WRONLY); assert os.listdir(M[0] + "/d") == ["old"]
    time.sleep(3)
    os.rename(M[0] + "/d/old", M[0] + "/d/new"), os.write(writer, b"new"), os.utime(writer, (7, 7))
    for handle in handles: os.fsync(handle)
    os.kill(pid("node-0"), signal.SIGKILL)
    found = os.listdir(M[2] + "/d"), open(M[2] + "/f").read(), os.stat(M[2] + "/f").st_mtime; print("after the crash:", found)
    return found != (["new"], "new", 7)
run(main, "--size", "1G")
