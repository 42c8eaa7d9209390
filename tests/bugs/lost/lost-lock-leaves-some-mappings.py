# needs: kind=waits cores=2 seconds=4
"""A program locks one file and maps another, and its node is fenced. A second program on that node maps the same page, and so brings it back into the
kernel's cache, where the first can store to it without its lock. Right: the store gives SIGBUS."""
from tools import *
def main():
    for name in ("lock", "data"): save(f"{M[1]}/{name}", bytes(4096))
    (locked, has_locked), (orders, order) = os.pipe(), os.pipe()
    def map_data(): return mmap.mmap(os.open(M[0] + "/data", os.O_RDWR), 4096)
    def hold():
        fcntl.flock(os.open(M[0] + "/lock", os.O_RDONLY), fcntl.LOCK_EX); view = map_data()
        os.write(has_locked, b"."), os.read(orders, 1); view[0] = 1
    holder = fork(hold); os.read(locked, 1)
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    view = map_data(); assert view[0] == 0
    os.write(order, b"."); end = wait(holder); assert end in (0, -signal.SIGBUS)
    return end == 0
run(main)
