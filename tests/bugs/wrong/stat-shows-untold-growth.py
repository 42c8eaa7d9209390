# needs: kind=busy cores=4 seconds=15
"""While appends race, `fstat` or `SEEK_END` on one node shows a size that a reader's kernel on another node does not have yet, so its `sendfile` would end short.
Right: once any call has returned a size, every kernel that has the file open has it."""
import termios
from watch import *
WAYS = {"fstat": lambda file: os.fstat(file).st_size, "SEEK_END": lambda file: os.lseek(file, 0, os.SEEK_END)}
def append(top):
    file = os.open(top + "/log", os.O_WRONLY | os.O_APPEND)
    while True: os.write(file, b"0123456789")
def main():
    save(M[0] + "/log", b""); early = [os.open(top + "/log", os.O_RDONLY) for top in M]   # these read through the page cache, and later ones do not
    short, sizes = dict.fromkeys(WAYS, 0), set()
    appenders = [fork(lambda: append(top)) for top in M]; time.sleep(0.5)
    for race in range(120):
        node = race % len(M); reader, late = (os.open(M[it] + "/log", os.O_RDONLY) for it in (node, node - 1))
        for way, file in [(way, file) for way in WAYS for file in (early[node - 1], late)] * 3:
            size = WAYS[way](file); sizes.add(size)
            short[way] += struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))[0] < size   # this asks nobody
        os.close(reader), os.close(late)
    signal_all(appenders, signal.SIGKILL); print("of 720 sizes from each call, the reader lacked", short, "; there were", len(sizes), "different ones")
    assert len(sizes) > 100
    return any(short.values())
use_nodes(6)
run(main)
