# needs: kind=waits cores=2 seconds=5
"""Programs on two nodes map one file, and lock nothing. Node 0 stores to the first page, and crashes. The other program stores to that page too, and its `msync` of it gives 0.
Right: both stores are there, or the program is stopped, or that `msync` fails."""
from tools import *
def main():
    save(M[1] + "/frame", b"old" + bytes(8189)); theirs, own = [mmap.mmap(os.open(top + "/frame", os.O_RDWR), 8192) for top in M]
    theirs[:3] = b"new"; os.kill(pid("node-0"), signal.SIGKILL)
    own[3:6] = b"own"; error = attempt(own.flush, 0, 4096); print(f"msync gave {error}, and the page has {own[:6]}")
    return error is None and own[:6] == b"oldown"
del M[2:]
run(main, "--size", "1G")
