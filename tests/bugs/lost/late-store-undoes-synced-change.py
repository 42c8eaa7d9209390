# needs: kind=waits cores=2 seconds=5
"""A direct read into a shared mapping returns, after the mapped page has left the cache. Then some node changes those bytes and syncs them, but leaves them looking as they did.
The read's bytes went into the file afterwards, with no error. Right: the later change stands, whichever node made it and however, and whether the file is hot or not.
And if the change came during the read, `msync` fails."""
from pins import *

BLANK, STORED, LATER = bytes(4096), b"ab".ljust(4096, b"\0"), b"yz".rjust(4096, b"\0")


def store(file):
    with mmap.mmap(file, 4096) as view: view[:] = BLANK; view.flush()


CHANGES = {
    "write": (lambda file: os.pwrite(file, BLANK, 0), BLANK),
    "other-sector": (lambda file: os.pwrite(file, LATER, 0), LATER),
    "truncate": (lambda file: (os.ftruncate(file, 0), os.ftruncate(file, 8192)), BLANK),
    "punch": (lambda file: libc.fallocate(file, 3, ctypes.c_long(0), ctypes.c_long(4096)) and 1 / 0, BLANK),
    "store": (store, BLANK),
}


def is_wrong(how, node, is_hot, during):
    name, (change, right) = f"{how}-{node}-{is_hot}-{during}", CHANGES[how]
    save(f"{M[0]}/{name}", BLANK * 2), is_hot and heat(name, 4096)
    file, rival = [os.open(f"{M[it]}/{name}", os.O_RDWR) for it in (0, node)]
    mapping = mmap.mmap(file, 4096)
    change_and_sync = lambda: (change(rival), os.fsync(rival))
    read_late(mapping, STORED, lambda: (first_page(name), during and change_and_sync()))
    if not during: attempt(change_and_sync)                      # on the same node, this sync may be the one that fails
    synced, page = syncs(mapping), first_page(name)
    if wrong := page != right or during and synced: print(f"{name}: synced: {synced}; the page's ends: {page[:2] + page[-2:]}")
    return wrong


def main():
    start_source()
    return any([is_wrong(how, node, is_hot, during) for how in CHANGES for node in (0, 1) for is_hot in (False, True) for during in (False, True)])


run(main)
