# needs: kind=waits cores=2 seconds=8
"""Node 0 stores to four files, and crashes. Right: each loss fails the sync of the first collector that comes, and of no later one.
It does not fail the `msync` of another tile, which does not use the error up either. Nobody hears of it once the file has been written anew."""
from tools import *
TILE = 4 * 4096
def sync(node, name):
    file = os.open(f"{M[node]}/{name}", os.O_RDONLY); error = attempt(os.fsync, file); os.close(file)
    return error
def main():
    def view(node, name): return mmap.mmap(os.open(f"{M[node]}/{name}", os.O_RDWR), 4 * TILE)
    for name in "calm", "tiled", "replaced", "mapped again": save(f"{M[0]}/{name}", bytes(4 * TILE))
    painter = view(1, "tiled"); painter[TILE] = 1
    file = os.open(M[0] + "/mapped again", os.O_RDWR)
    with mmap.mmap(file, 4 * TILE) as first: first[0] = 1; first.flush()
    os.close(file), time.sleep(1)
    views = [view(0, name) for name in ("calm", "tiled", "replaced", "mapped again")]
    for it in views: it[:3] = b"new"
    os.kill(pid("node-0"), signal.SIGKILL)
    painter[TILE + 100:2 * TILE + 100] = b"x" * TILE; assert attempt(painter.flush, TILE, TILE + 100) is None
    job = os.open(M[1] + "/replaced", os.O_WRONLY | os.O_TRUNC); os.write(job, b"again"), os.fsync(job); assert sync(2, "replaced") is None
    answers = {name: [sync(2, name), sync(2, name), sync(3, name)] for name in ("calm", "tiled", "mapped again")}; print(answers)
    assert all(errors[1:] == [None, None] for errors in answers.values())
    return any(errors[0] != "EIO" and open(f"{M[2]}/{name}", "rb").read(3) != b"new" for name, errors in answers.items())
run(main, "--size", "1G")
