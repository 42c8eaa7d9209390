# needs: kind=waits cores=2 seconds=4
"""A program submits a write with RWF_APPEND through an io_uring, and at once fills the same entry with its next write, as it may. That one is at the
file's old end. The daemon takes it for the first, which then overwrites another node's fsynced append. Right: both appends are in the file, or the write fails."""
from tools import *
def main():
    here, there, ring = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY), os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND), Ring()
    os.write(here, b"head"), os.write(there, b"them"), os.fsync(there)
    os.kill(pid("node-0"), signal.SIGSTOP)
    ring.prepare_write(here, b"ours", 0, os.RWF_APPEND), ring.submit(), ring.prepare_write(here, b"next", 4, 0)
    os.kill(pid("node-0"), signal.SIGCONT)
    result, found = ring.result(), open(M[2] + "/log", "rb").read(); print(f"the append gave {result}, and the file has {found}")
    return b"them" not in found
run(main)
