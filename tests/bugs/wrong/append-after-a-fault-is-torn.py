# needs: kind=waits cores=2 seconds=4
"""An append of many segments ends short, since part of its buffer is missing. The thread's next append has the same length, so the daemon counts on from
the first, and lets another node's append come between its pieces. Right: it is whole, or short."""
from tools import *
def main():
    here, there = [os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2]]
    save(M[3] + "/slow", b"c"); slow = mmap.mmap(os.open(M[2] + "/slow", os.O_RDONLY), 1, mmap.MAP_PRIVATE); byte = ctypes.create_string_buffer(b"a")
    unread = int(next(line for line in open("/proc/self/maps") if line.endswith("/slow\n")).split("-")[0], 16)
    append = lambda addresses: libc.writev(here, b"".join(struct.pack("PN", address, 1) for address in addresses), len(addresses))
    first = append([ctypes.addressof(byte)] * 256 + [4096] * 512)
    def come_between():
        with contextlib.suppress(TimeoutError): until(lambda: os.fstat(there).st_size >= first + 512, 1)
        os.write(there, b"|"), os.kill(pid("node-2"), signal.SIGCONT)
    os.kill(pid("node-2"), signal.SIGSTOP); other = fork(come_between)
    second = append([ctypes.addressof(byte)] * 512 + [unread] * 256); wait(other)
    place = open(M[3] + "/log", "rb").read().find(b"|") - first; print(f"the appends gave {first} and {second}, and the other node's is {place} bytes into the second")
    return 0 < place < second
run(main)
