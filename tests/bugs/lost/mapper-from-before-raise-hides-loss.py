# needs: kind=waits cores=2 seconds=15
"""A job has a writable page of a file that a collector on another node has open. The protocol's level is raised to 15, the job stores, and its node crashes.
The collector's `fsync` gives 0, and the store is gone. Right (P48): the store is there, or the `fsync` fails."""
from tools import *
import rig
def main():
    save(M[1] + "/frame", b"old"); collector = os.open(M[1] + "/frame", os.O_RDONLY)
    view = mmap.mmap(os.open(M[0] + "/frame", os.O_RDWR), 3); assert view[:] == b"old"
    gw("raise-level", "--config", DIR).check_returncode()
    with contextlib.suppress(TimeoutError): until(lambda: not is_cached(ctypes.addressof(ctypes.c_char.from_buffer(view))), 20)
    view[:] = b"new"; os.kill(pid("node-0"), signal.SIGKILL)
    error, found = attempt(os.fsync, collector), os.read(collector, 3); print(f"fsync gave {error}, and the file has {found}")
    return error is None and found == b"old"
del M[2:]
# The cluster is begun by a copy of the program that speaks only level 14.
older, count = re.subn(rb"(?s)(glockworks build.{6}\x0e\0)\x10\0", rb"\1\016\0", open(BIN, "rb").read()); assert count == 1
rig.BIN = "/dev/shm/glockworks"; save(rig.BIN, older), os.chmod(rig.BIN, 0o755)
start("--size", "1G"), gw("down", DIR).check_returncode(), os.unlink(rig.BIN); rig.BIN = BIN
keep_level(), run(main, "--size", "1G")
