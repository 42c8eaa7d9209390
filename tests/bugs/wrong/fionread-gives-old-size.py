# needs: kind=waits cores=2 seconds=7
"""FIONREAD on an open file counts from a size that is old for as long as nothing asks for a new one, after another node has shortened
the file. No end need be hidden. Right: it gives the bytes that a read would find."""
from rig import *


def main():
    with open(f"{M[0]}/f", "wb") as f:
        f.write(b"a" * 10000)
    fd = os.open(f"{M[1]}/f", os.O_RDONLY)
    waiting = lambda: struct.unpack("i", fcntl.ioctl(fd, 0x541b, bytes(4)))[0]
    assert waiting() == 10000
    os.truncate(f"{M[0]}/f", 100), time.sleep(3)
    got = waiting()
    print(f"3 s after another node cut the file to 100 bytes, FIONREAD gives {got}, and a read finds {len(os.read(fd, 20000))}")
    return got != 100


run(main)
