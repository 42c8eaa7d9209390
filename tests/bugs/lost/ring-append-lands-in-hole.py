# needs: kind=waits cores=2 seconds=4
"""A program submits a write with RWF_APPEND through an io_uring, and clears the entry, as it may. Another node has made the file longer with a truncate.
The write lands at the old end, in the hole. Right: it lands at the end, or fails."""
from tools import *
def main():
    here, ring = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY), Ring()
    os.write(here, bytes(8192)), os.truncate(M[1] + "/log", 65536)
    os.kill(pid("node-0"), signal.SIGSTOP)
    ring.prepare_write(here, b"ours", 0, os.RWF_APPEND), ring.submit(); ring.entry[:] = bytes(64)
    os.kill(pid("node-0"), signal.SIGCONT)
    result, place = ring.result(), open(M[2] + "/log", "rb").read().find(b"ours"); print(f"the append to 65536 bytes gave {result}, and is at {place}")
    return 0 <= place < 65536
run(main)
