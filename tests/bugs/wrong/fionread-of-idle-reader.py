# needs: kind=waits cores=2 seconds=8
"""FIONREAD gives nothing, with no fault, for a log that has been left open while another node appends to it.
Right: it gives the bytes that a read would find."""
from rig import *
def main():
    writer = os.open(f"{M[0]}/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)
    reader, end = os.open(f"{M[1]}/log", os.O_RDONLY), time.time() + 4
    size = 0
    while time.time() < end:
        size += os.write(writer, b"line\n"); time.sleep(0.005)
    got = struct.unpack("i", fcntl.ioctl(reader, 0x541b, bytes(4)))[0]
    print(f"the log has {size} bytes, and FIONREAD gives {got}")
    return got != size
run(main)
