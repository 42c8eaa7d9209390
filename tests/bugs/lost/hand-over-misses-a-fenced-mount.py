# needs: kind=waits cores=2 seconds=30
"""A node has hung and been fenced, and still has the volume mounted, with a job that has files open and mapped. `hand-over` gives their folder to a gateway, and the node wakes and joins again.
A workstation saves those files, and the job overwrote them through its old handles. No call failed.

Right: the job changes nothing there, and can still read. Its files in other folders stay writable (P394, P396).

Cause: a mount kept the sides that it had read before its fencing."""
from gateway import *
from tools import stop
import mmap

NAMES = "scene", "mapped", "read"


def store(mapping: mmap.mmap) -> None:
    """A reader brings the page in, and the old mapping shares it."""
    with open(M[0] + "/by-nfs/mapped", "rb") as file, mmap.mmap(file.fileno(), 6, prot=mmap.PROT_READ) as shared:
        assert shared[:] == b"artist"
        mapping[:] = b"farm's"; attempt(mapping.flush)


def main():
    os.mkdir(M[0] + "/by-nfs"), save(M[0] + "/frame", b"take 1")
    for name in NAMES: save(f"{M[0]}/by-nfs/{name}", b"take 1"), os.chmod(f"{M[0]}/by-nfs/{name}", 0o666)
    scene, mapped, read = (os.open(f"{M[0]}/by-nfs/{name}", how) for name, how in zip(NAMES, (os.O_WRONLY, os.O_RDWR, os.O_RDONLY)))
    frame, folder, mapping = os.open(M[0] + "/frame", os.O_WRONLY), os.open(M[0] + "/by-nfs", os.O_PATH), mmap.mmap(mapped, 6)
    for file in scene, mapped, read, frame: os.fsync(file)
    os.kill(pid("node-0"), signal.SIGSTOP), until(lambda: logged("fencing done")), stop("node-1")
    assert gw("hand-over", "--config", DIR, "by-nfs", "--to-gateway", "by-nfs").returncode == 0
    os.kill(pid("node-0"), signal.SIGCONT), until(lambda: logged("serving calls again", "node-0")), start(), start_ganesha()
    for name in NAMES:
        desk = Remote(3, "/by-nfs/" + name, os.O_WRONLY); assert (desk.write(b"artist"), desk.sync(), desk.close()) == (6, 0, 0)

    told = [attempt(os.pwrite, scene, b"farm's", 0), attempt(os.utime, read), attempt(lambda: os.mkdir("new", dir_fd=folder))]
    attempt(os.fsync, scene), wait(fork(lambda: store(mapping)))
    print("the job is told", told, "and the files have", left := [contents("/by-nfs/" + name) for name in NAMES])
    assert os.pread(read, 9, 0) == b"artist" and os.pwrite(frame, b"take 2", 0) == 6 and not os.fsync(frame)
    return told != ["EROFS"] * 3 or left != [b"artist"] * 3


del M[2:]
run_gateway(main)
