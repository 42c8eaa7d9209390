# needs: kind=waits cores=2 seconds=20
"""A workstation has been in a shot's folder by NFS. The farm moves that folder from `wip` to `final`. The gateway goes on giving `wip` as its `..`, to a new client too.
Linux's client keeps `..` itself, but others send this request. The same server does the same on ext4, which this asserts.

Right: `..` is `final` (P20, P163).

Cause: Ganesha keeps each directory's parent for as long as it knows the directory."""
from nfs_client import *
from local_disk import LocalDisk


def notes_above(parent: str) -> bytes:
    """LOOKUP twice, LOOKUPP, LOOKUP and READ."""
    answer = Desk(0).call(*FARM, xdr(15, parent), xdr(15, "shot"), xdr(16), xdr(15, "notes"), xdr(25, ANYBODY, bytes(8), 99))
    return answer[8:8 + int.from_bytes(answer[4:8], "big")]


def parent_after_move(top: str) -> bytes:
    os.makedirs(top + "/wip/shot"), os.mkdir(top + "/final")
    for name in "wip", "final": write(f"{top}/{name}/notes", name.encode())
    assert notes_above("wip") == b"wip"
    os.rename(top + "/wip/shot", top + "/final/shot"), time.sleep(2)
    print(top, "gives", seen := notes_above("final"))
    return seen


def main():
    gateway = start_ganesha(); ours = parent_after_move(M[1]); gateway.stop()
    with same_server_on(top := LocalDisk("ext4").top, "nfs"): assert parent_after_move(top) == b"wip"
    return ours == b"wip"


del M[2:]
run_gateway(main)
