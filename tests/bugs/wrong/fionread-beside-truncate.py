# needs: kind=waits cores=2 seconds=4
"""One node has seen another's truncate, which has not returned yet, and FIONREAD on a third then counts from the old size. Right: it counts from the new one."""
from tools import *
def main():
    save(M[0] + "/f", bytes(10000)); file = os.open(M[1] + "/f", os.O_RDONLY); os.utime(M[0] + "/f"), os.stat(M[2] + "/f")
    os.kill(pid("node-1"), signal.SIGSTOP); threading.Timer(1, os.kill, (pid("node-1"), signal.SIGCONT)).start()
    threading.Thread(target=os.truncate, args=[M[0] + "/f", 100]).start(), until(lambda: os.stat(M[2] + "/f").st_size == 100)
    waiting = struct.unpack("i", fcntl.ioctl(file, 0x541b, bytes(4)))[0]; print("after a stat has shown 100 bytes, FIONREAD gives", waiting)
    return waiting != 100
run(main)
