# needs: kind=busy cores=4 seconds=20
"""Four nodes paint neighbouring tiles of a hot frame through mappings, first in turn, and then all at once.
Right: painting at once takes at most twice the lock requests, since tiles share only their edge pages."""
from counts import *

TILE, PAINTERS, FRAMES = 48 * 1024 + 64, 16, 4


def paint(frame, tile):
    with open(f"{M[tile % len(M)]}/{frame}", "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
        start = (1 << 20) + tile * TILE
        view[start:start + TILE] = bytes([1 + tile]) * TILE
        view.flush()


def in_turn(works):
    for work in works:
        work(), time.sleep(0.05)


def requests_for(frame, order):
    with open(f"{M[0]}/{frame}", "wb") as file:
        file.truncate(4 << 20)
    for mount in M * 2:                                          # this turns it hot
        with open(f"{mount}/{frame}", "r+b") as file:
            file.write(b"x")
    requests = cost("master_requests_total", lambda: order([lambda tile=tile: paint(frame, tile) for tile in range(PAINTERS)]))
    painted = open(f"{M[0]}/{frame}", "rb").read()[1 << 20:]
    assert painted.startswith(b"".join(bytes([1 + tile]) * TILE for tile in range(PAINTERS)))
    return requests


def main():
    apart, together = (sum(requests_for(f"{order.__name__}{n}", order) for n in range(FRAMES)) for order in (in_turn, at_once))
    print(f"{PAINTERS * FRAMES} tiles took {apart} lock requests in turn, and {together} at once")
    return together > 2 * apart


run(main, "--metrics")
