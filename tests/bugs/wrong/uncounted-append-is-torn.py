# needs: kind=waits cores=2 seconds=3
"""A program submits an append of over 256 small segments through an io_uring, and clears the entry, as it may. Another node's append comes between its
pieces. Right: all that it reports as written lies together."""
from tools import *
def main():
    here, there = [os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2]]
    save(M[3] + "/slow", b"c"); slow = mmap.mmap(os.open(M[2] + "/slow", os.O_RDONLY), 1, mmap.MAP_PRIVATE); byte = ctypes.create_string_buffer(b"a")
    unread = int(next(line for line in open("/proc/self/maps") if line.endswith("/slow\n")).split("-")[0], 16)
    ring, segments = Ring(), ctypes.create_string_buffer(b"".join(struct.pack("PN", address, 1) for address in [ctypes.addressof(byte)] * 256 + [unread] * 256))
    ring.entry[:] = struct.pack("BBHiQQII", 2, 16, 0, here, 0, ctypes.addressof(segments), 512, 0).ljust(64, b"\0")
    signal_all([pid("node-0"), pid("node-2")], signal.SIGSTOP), ring.submit(); ring.entry[:] = bytes(64)
    os.kill(pid("node-0"), signal.SIGCONT), until(lambda: os.fstat(there).st_size)
    os.write(there, b"|"), os.kill(pid("node-2"), signal.SIGCONT)
    written, place = ring.result(), open(M[3] + "/log", "rb").read().find(b"|"); print(f"the append gave {written}, and the other node's is {place} bytes into it")
    return place < written
run(main)
