# needs: kind=waits cores=2 seconds=5
"""A daemon has no descriptors left just as a program begins to write fast. It drops its sound connection to the store, cannot make another, and is fenced.
Right: the write needs no new descriptor, and succeeds.
Cause: `pump_aside` (crates/disk/src/client/wire.rs) gives the connection to a new thread before that has its event loop, which takes descriptors.
With CONTROL=1 the program writes too slowly to count as a stream."""
from watch import *
import resource

PIECE, PIECES = b"x" * (1 << 20), 48


def write(file):
    for _ in range(PIECES):
        os.write(file, PIECE)
        if os.environ.get("CONTROL"):
            os.fsync(file), time.sleep(0.2)
    os.fsync(file)


def main():
    file, daemon = os.open(M[0] + "/cache", os.O_CREAT | os.O_WRONLY), pid("node-0")
    os.write(file, b"x"), os.fsync(file)
    limits = resource.prlimit(daemon, resource.RLIMIT_NOFILE)
    resource.prlimit(daemon, resource.RLIMIT_NOFILE, (3, limits[1]))
    writer, ends = fork(lambda: write(file)), []
    until(lambda: logged("marked dead") or ends.append(os.waitpid(writer, os.WNOHANG)) or ends[-1][0])
    print(*logged("lost the connection", "node-0"), *logged("marked dead"), sep="\n")
    assert logged("marked dead") or ends[-1][1] == 0
    return logged("marked dead")


use_nodes(2)
run(main, "--size", "1G")
