# needs: kind=waits cores=2 seconds=3
"""A node's daemon dies. `FIONREAD` on a file that is still open there then counts as if the file were empty. Right: it fails, as `fstat` and `read` do, or counts what is left."""
from watch import *
def main():
    save(M[1] + "/log", bytes(5000)); file = os.open(M[0] + "/log", os.O_RDONLY); os.read(file, 1000)
    left = lambda: attempt(lambda: struct.unpack("i", fcntl.ioctl(file, 0x541b, bytes(4)))[0])
    assert left() == 4000
    os.kill(pid("node-0"), signal.SIGKILL); is_wrong = within(5, lambda: left() not in (4000, "ENOTCONN"))
    print("with 4000 bytes left, FIONREAD gives", left())
    return is_wrong
run(main)
