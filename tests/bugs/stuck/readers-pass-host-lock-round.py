# needs: kind=waits cores=4 seconds=45
"""The store is 60 ms away. One node writes to files and sets their attributes, while the others read them by `sendfile` and mappings.
The readers pass a file's host lock round for ever, and are all fenced for keeping its inode's lock. Right: a slow disk gets nobody fenced."""
from tools import *
from slow_link import delay
import random

SECONDS, FILES, SIZE, WRITER = 40, 6, 103120, 2
PLACES = (0, 64, 12288, 14336, 69632, 71680)


def write(name):
    file = os.open(f"{M[WRITER]}/{name}", os.O_RDWR)
    mapping = mmap.mmap(file, SIZE)
    write = lambda: os.pwrite(file, b"12345678", random.choice(PLACES))
    store = lambda: mapping.__setitem__(random.choice(PLACES[::2]), 1)
    label = lambda: os.setxattr(file, "user.a", b"x" * random.choice([8, 240, 2400]))
    while True:
        random.choices([write, store, lambda: os.fsync(file), label], [5, 2, 1, 2])[0]()
        time.sleep(0.005)


def read(mount, name, is_mapped):
    file, sink = os.open(f"{mount}/{name}", os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    mapping = mmap.mmap(file, SIZE, mmap.MAP_PRIVATE, mmap.PROT_READ)
    while True:
        place = random.choice(PLACES)
        mapping[place] if is_mapped else os.sendfile(sink, file, place, 8)
        time.sleep(random.expovariate(250))


def main():
    names = [f"file-{number}" for number in range(FILES)]
    for name in names:
        save(f"{M[WRITER]}/{name}", b"a" * SIZE)
    delay(open(f"{DIR}/run/store.ip").read().strip(), 0.06)
    programs = [fork(lambda: write(name)) for name in names]
    programs += [fork(lambda: read(mount, name, is_mapped)) for name in names for mount in M for is_mapped in (False, True)]
    with contextlib.suppress(TimeoutError):
        until(lambda: logged("would not give up Inode", "master"), SECONDS)
    fenced = logged("would not give up Inode", "master")
    print(*fenced, sep="\n")
    assert fenced or not any(os.waitpid(program, os.WNOHANG)[0] for program in programs)
    signal_all(programs, signal.SIGKILL)
    return bool(fenced)


run(main)
