# needs: kind=waits cores=2 seconds=5
"""Two nodes take turns to append to a file, and note where each record ended. One node's daemon stands still for a second, within its lease, and the other's append returns without it.
Its own next append overlaps no other, but counts on from the old size. Right: the position is the file's end."""
from tools import *
def main():
    save(M[0] + "/pack", b"first\n"); daemon = pid("node-1")
    one, other = [os.open(it + "/pack", os.O_WRONLY | os.O_APPEND) for it in M]
    os.write(other, b"second\n"), os.write(one, b"third\n")
    os.kill(daemon, signal.SIGSTOP), threading.Timer(1, os.kill, [daemon, signal.SIGCONT]).start()
    os.write(one, b"fourth\n"), os.write(other, b"fifth\n")
    position, size = os.lseek(other, 0, os.SEEK_CUR), os.fstat(one).st_size
    print(f"the position is {position}, and the size {size}"); assert size == 32
    return position != size
del M[2:]
run(main)
