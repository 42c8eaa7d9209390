# needs: kind=waits cores=2 seconds=8
"""Two tiles of a hot frame meet in a page. Node 1 paints its own, and node 0 then stores to the shared page. Node 1's `msync` of its tile gives 0, node 0 crashes, and that store is gone.
Right (P2): as on one machine, the `msync` has covered the whole page. With CONTROL=1 nobody crashes."""
from tools import *
PAGE, SIZE = 4096, 4 << 20
def main():
    save(M[2] + "/frame", b""), os.truncate(M[2] + "/frame", SIZE)
    files = [os.open(top + "/frame", os.O_RDWR) for top in M]
    for file in files * 4: os.utime(file)
    theirs, own = [mmap.mmap(file, SIZE) for file in files[:2]]
    own[100 * PAGE:104 * PAGE - 100] = b"o" * (4 * PAGE - 100)
    theirs[104 * PAGE - 100:104 * PAGE] = b"t" * 100
    own.flush(100 * PAGE, 4 * PAGE)
    if not os.environ.get("CONTROL"): os.kill(pid("node-0"), signal.SIGKILL)
    found = os.pread(files[2], 4 * PAGE, 100 * PAGE); print("the tile has", found.count(b"o"), "bytes, and its neighbour", found.count(b"t"))
    assert found.count(b"o") == 4 * PAGE - 100
    return found.count(b"t") != 100
del M[3:]
run(main, "--size", "1G")
