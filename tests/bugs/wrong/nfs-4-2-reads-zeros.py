# needs: cores=2 seconds=10
"""A workstation mounts by the newest version of NFS that the gateway offers, as Linux does, and reads a synced file. Under 4.2, Debian's Linux 6.12 reads with READ_PLUS.
Ganesha answers that the file has no bytes there, so the program is given zeros, and an append then writes those over the file's own.

Right: the workstation is given the file's bytes (P3, P163).

Cause: Ganesha's VFS module does not fill READ_PLUS's answer in, and the manual's settings offered 4.2.

With CONTROL=1 the workstation mounts by 4.1."""
from nfs_client import *


def read_by(minor):
    try: desk = Desk(minor)
    except Refused as refusal:
        assert refusal.args[0] == 10021, refusal                 # MINOR_VERS_MISMATCH
        return read_by(minor - 1)
    if minor < 2: return desk.read("scene")
    try: answer = desk.on("scene", xdr(68, ANYBODY, bytes(8), 4096))
    except Refused as refusal:
        assert refusal.args[0] == 10004, refusal                 # NOTSUPP
        return desk.read("scene")
    return answer[24:24 + int.from_bytes(answer[20:24], "big")]


def main():
    start_ganesha(), make("/scene", b"the farm's")
    print("the workstation is given", seen := read_by(1 if CONTROL else 2))
    assert seen in (b"", b"the farm's")
    return not seen


del M[2:]
run_gateway(main)
