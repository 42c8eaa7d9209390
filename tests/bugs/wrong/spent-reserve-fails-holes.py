# needs: kind=waits cores=2 seconds=15
"""On a full volume whose reserve has gone to mappings, a job only reads a hole through a writable mapping. A fault does not say whether it is a store, so no page can be given.
Right, as on a full tmpfs: it gets SIGBUS. `read` gives zeros all the same, and so does the mapping once there is room."""
from full_volume import *


def read_last_byte(file: int) -> int:
    """How a job ends that exits with that byte."""
    return wait(fork(lambda: mmap.mmap(file, FRAME_BYTES)[-1]))


def on_a_full_tmpfs() -> int:
    top = tempfile.mkdtemp(dir="/dev/shm")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "none", top], check=True)
    save(top + "/filler", bytes(1 << 20))
    frame = os.open(top + "/frame", os.O_CREAT | os.O_RDWR)
    os.ftruncate(frame, FRAME_BYTES)
    return read_last_byte(frame)


def main() -> bool:
    frame = spend_the_reserve()
    ours, theirs = read_last_byte(frame), on_a_full_tmpfs()
    print(f"the reader ended with {ours}, and on a full tmpfs with {theirs}")
    for file in frame, os.open(M[0] + "/frame", os.O_RDONLY):
        assert os.pread(file, 1 << 16, FRAME_BYTES - (1 << 16)) == bytes(1 << 16)
    os.truncate(M[0] + "/filler", 0)
    until(lambda: read_last_byte(frame) == 0)
    return ours not in (0, theirs)


del M[1:]
run(main, "--size", "1G")
