# needs: kind=waits cores=3 seconds=10
"""A host does not tell nodes that only append of each racing append. Right: once a race is over, an append on any node ends at the right position.
And during one, a handle that such a node opens to read is never short of an append that has returned on another."""
import termios
from watch import *
def main():
    files = [os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M]
    misplaced, short, looks, written = 0, 0, 0, dict.fromkeys(files, 0)
    for race in range(60):
        over, node = threading.Event(), race % len(M)
        def append(file):
            while not over.is_set(): written[file] += os.write(file, b"0123456789")
        racers = [threading.Thread(target=append, args=[file]) for file in files]
        for racer in racers: racer.start()
        time.sleep(0.05)
        if race // len(M) % 2:
            reader = os.open(M[node] + "/log", os.O_RDONLY)
            for _ in range(10):
                size = sum(written.values()); looks += 1
                short += struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))[0] < size
                time.sleep(0.002)
            os.close(reader); time.sleep(0.02)
        over.set()
        for racer in racers: racer.join()
        written[files[node]] += os.write(files[node], b"0123456789")
        misplaced += os.lseek(files[node], 0, os.SEEK_CUR) != os.fstat(files[node]).st_size
    print(misplaced, "of 60 positions were wrong, and", short, "of", looks, "readers' sizes were short")
    return misplaced + short
use_nodes(6)
run(main)
