# needs: kind=waits cores=2 seconds=4
"""A node's daemon dies, and another node then appends to a file that is still open there. `FIONREAD` leaves the new bytes out. Right: it fails, as `read` does, or counts them."""
from tools import *
def main():
    save(M[1] + "/log", bytes(5000)); file = os.open(M[0] + "/log", os.O_RDONLY); os.read(file, 1000)
    os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("member removed", "master")), save(M[1] + "/log", bytes(6000))
    print("with 5000 bytes left, FIONREAD gives", left := attempt(lambda: struct.unpack("i", fcntl.ioctl(file, 0x541b, bytes(4)))[0]))
    return left not in (5000, "ENOTCONN")
del M[2:]
run(main)
