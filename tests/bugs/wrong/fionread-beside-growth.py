# needs: kind=busy cores=4 seconds=4
"""Two nodes have a file open while a third adds to it. FIONREAD on one counts the new bytes, and after that FIONREAD on the other does not. Right: it never goes back."""
from tools import *
import termios
def main():
    save(M[0] + "/log", b"old")
    readers = [os.open(M[node] + "/log", os.O_RDONLY) for node in (1, 2)]; writer = os.open(M[0] + "/log", os.O_WRONLY | os.O_APPEND)
    left = lambda reader: struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))[0]
    def append():
        while True: os.write(writer, b"new")
    fork(append); end = time.time() + 3
    while time.time() < end:
        readers.reverse(); first, second = map(left, readers)
        if 0 < second < first: print(f"one node counted {first} bytes, and then the other {second}"); return True
del M[3:]
run(main)
