# needs: kind=waits cores=2 seconds=30
"""Workstations list a folder by SMB, and the gateway's own process is killed. The listing ended with "no more files" and no error, and lacked many frames.

Right: every frame is listed, or the listing fails (P6, P26, P163).

Cause: the lock that vouches for the server's group went with the gateway, so the stopping node ended nobody before it refused their calls."""
from smb_listing import *
import select


def lists_short(desk: Station, mark: str) -> int:
    try: count = count_frames(desk, lambda: write(mark, b""))
    except (AssertionError, OSError, struct.error): count = None
    print("a listing has", count, "frames")
    return int(count not in (None, FRAMES))


def is_short(gateway: Gateway) -> bool:
    """A new gateway has nothing cached, so each frame takes a request."""
    node, marks = os.pidfd_open(gateway.node), [f"{HERE}/listing-{gateway.node}-{n}" for n in range(6)]
    desks = [connect() for _ in marks]
    listers = [fork(lambda: lists_short(desk, mark)) for desk, mark in zip(desks, marks)]
    while not any(map(os.path.exists, marks)): time.sleep(0.001)
    gateway.process.kill(), gateway.process.wait()
    endings = {wait(it) for it in listers}; assert endings <= {0, 1}
    assert select.select([node], [], [], 90)[0], "the node has not stopped"
    return 1 in endings


def main():
    return is_short(serve_frames()) or is_short(start_samba()) or is_short(start_samba())


del M[2:]
run_gateway(main)
