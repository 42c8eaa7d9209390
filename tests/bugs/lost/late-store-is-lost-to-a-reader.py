# needs: kind=busy cores=4 seconds=20
"""A program loads a mapped file by direct reads from a local disk, while another node keeps reading that file, which makes it hot. `msync` gave EIO.
Right: all is kept. And if two nodes each load a half, all is kept unless an `msync` fails."""
from tools import *
STEP, SIZE = 1 << 20, 8 << 20
DATA, source = os.urandom(SIZE), os.open("/var/tmp", os.O_TMPFILE | os.O_RDWR)
def load(path, start, end):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), SIZE)
    for at in range(start, end, STEP): assert os.preadv(source, [memoryview(mapping)[at : at + STEP]], at) == STEP
    return {None: 0, "EIO": 1}[attempt(mapping.flush)]
def read_for_ever(path):
    while True: open(path, "rb").read(), time.sleep(0.002)
def trial(name, loaders):
    save(M[0] + name, b""), os.truncate(M[0] + name, SIZE); share = SIZE // loaders
    readers = [fork(lambda: read_for_ever(M[1] + name))] if loaders == 1 else []
    codes = [wait(child) for child in [fork(lambda: load(M[n] + name, n * share, (n + 1) * share)) for n in range(loaders)]]
    signal_all(readers, signal.SIGKILL), [wait(reader) for reader in readers]; assert max(codes) <= 1
    is_whole = open(M[2] + name, "rb").read() == DATA; os.unlink(M[0] + name)
    return "EIO" if any(codes) else "kept" if is_whole else "lost in silence"
def main():
    os.write(source, DATA), os.fsync(source), fcntl.fcntl(source, fcntl.F_SETFL, os.O_DIRECT)
    alone, in_halves = [[trial(f"/{loaders}-{n}", loaders) for n in range(20)] for loaders in (1, 2)]
    print(f"kept: {alone.count('kept')} of 20 beside a reader, and {in_halves.count('kept')} of 20 in halves")
    return set(alone) != {"kept"} or "lost in silence" in in_halves
run(main)
