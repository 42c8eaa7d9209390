# needs: kind=waits cores=2 seconds=4
"""A program locks the last 100 bytes of a file, counting from SEEK_END, after another node has changed its size. The kernel counts from
its own old size, so another node gets a write lock on the same bytes. Right: one holder at a time."""
from tools import *
def trial(name, access, size):
    save(f"{M[0]}/{name}", bytes(1100))
    here, there = os.open(f"{M[0]}/{name}", access), os.open(f"{M[1]}/{name}", os.O_RDWR)
    os.fstat(here), os.ftruncate(there, size)
    first = attempt(fcntl.lockf, here, fcntl.LOCK_EX | fcntl.LOCK_NB, 100, -100, os.SEEK_END)
    second = attempt(fcntl.lockf, there, fcntl.LOCK_EX | fcntl.LOCK_NB, 100, size - 100)
    print(f"{name}: the lock from the end is {first or 'granted'}, and another node's on the last 100 bytes is {second or 'granted'}")
    return not first and not second
run(lambda: [trial("grown", os.O_WRONLY, 5000), trial("shortened", os.O_RDWR, 500)].count(True))
