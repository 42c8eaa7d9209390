# needs: kind=waits cores=2 seconds=10
"""A page of a shared mapping leaves the cache during a direct read into it, for reasons that change none of the bytes that are read, in a cold file and in a hot one.
Right: the program sees what it has read, so does another node after `msync`, and there is no error."""
from pins import *


def append(node, name):
    with open(f"{M[node]}/{name}", "ab") as file: file.write(b"more")


def write_beside(name):
    with open(f"{M[0]}/{name}", "r+b", 0) as file: os.pwrite(file.fileno(), b"old.", 2048)


MEANWHILE = {
    "second-mmap": lambda name: mmap.mmap(os.open(f"{M[0]}/{name}", os.O_RDWR), 0).close(),
    "write-beside": write_beside,
    "append": lambda name: append(0, name),
    "stat-elsewhere": lambda name: os.stat(f"{M[1]}/{name}"),
    "read-elsewhere": first_page,
    "append-elsewhere": lambda name: append(1, name),
    "touch-elsewhere": lambda name: os.utime(f"{M[1]}/{name}", (0, 0)),
    "both-in-turn": lambda name: [(first_page(name), write_beside(name)) for _ in range(3)],
}


def map_elsewhere(name):
    with open(f"{M[1]}/{name}", "rb") as file: mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[0]


def is_lost(name, meanwhile, afterwards=lambda name: None, is_hot=False):
    save(f"{M[0]}/{name}", OLD[:4000]), is_hot and heat(name, 0)
    mapping = mmap.mmap(os.open(f"{M[0]}/{name}", os.O_RDWR), 4000)
    read_late(mapping, NEW, lambda: meanwhile(name)), afterwards(name)
    outcome = mapping[:] == KEPT[:4000], syncs(mapping), first_page(name)[:4000] == KEPT[:4000]
    if not all(outcome): print(name, "seen, synced and seen elsewhere:", outcome)
    return not all(outcome)


def main():
    start_source()
    lost = [is_lost(name, meanwhile) for name, meanwhile in MEANWHILE.items()]
    lost += [is_lost(f"hot-{name}", meanwhile, is_hot=True) for name, meanwhile in [*MEANWHILE.items(), ("map-elsewhere", map_elsewhere)]]
    # A store that has landed goes into the file before its lock leaves, so any change may follow.
    return any([*lost, is_lost("then-write-elsewhere", MEANWHILE["second-mmap"], lambda name: write_elsewhere(name, 4000 - 4, b"old."))])


run(main)
