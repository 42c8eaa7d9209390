# needs: kind=waits cores=2 seconds=3
"""A program writes through an io_uring at an old end of a file, and appends through one while another node appends. It never uses an entry again,
but the daemon gave EAGAIN. Right: as on Linux, every write succeeds."""
from tools import *
def main():
    here, there = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY), os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND)
    def write(offset, flags):
        ring = Ring(); ring.prepare_write(here, b"ours", offset, flags), ring.submit()
        result = ring.result(); os.close(ring.file)
        assert result in (4, -errno.EAGAIN)
        return result < 0
    def append():
        while True: os.write(there, b"them")
    os.write(here, b"head"), os.write(there, b"them"); at_old_end = write(4, 0)
    other = fork(append); in_races = sum(write(0, os.RWF_APPEND) for _ in range(100)); os.kill(other, signal.SIGKILL)
    print(f"the write at an old end {'gave EAGAIN' if at_old_end else 'succeeded'}, and {in_races} of 100 racing appends gave EAGAIN")
    return at_old_end or in_races
run(main)
