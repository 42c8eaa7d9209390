# needs: kind=busy cores=4 seconds=20
"""Nodes store to a mapping of one hot file, write to it, and punch it. Right: no node logs that its metadata is damaged."""
from tools import *
import random
def work(node, path):
    file = os.open(M[node] + path, os.O_RDWR); view, end = mmap.mmap(file, 4096), time.time() + 12
    while time.time() < end:
        view[8 * node] = random.randrange(256)
        for _ in range(random.randrange(6)): os.pwrite(file, b"new", random.choice([4096, 8192, 12288]))
        if random.random() < .3: os.ftruncate(file, 8192)
def main():
    paths = [f"/file{number}" for number in range(3)]
    for path in paths: save(M[0] + path, bytes(16384))
    children = [fork(lambda: work(node, path)) for node in range(3) for path in paths]
    ends = [wait(child) for child in children]; lines = logged("damaged metadata"); print(len(lines), "lines:", *lines[:1])
    assert not any(ends), ends
    return bool(lines)
run(main, "--size", "1G")
