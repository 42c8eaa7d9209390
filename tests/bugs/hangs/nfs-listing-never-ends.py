# needs: cores=2 seconds=10
"""A workstation mounts by NFS 3, and asks how large a listing's answers should be. Linux 6.1 never finishes listing a busy folder unless one answer fills a page of its cache.

Right: the gateway asks for room for 128 of the longest names, with their attributes and handles.

Cause: Ganesha asks for 16 KiB, unless it has `PrefReaddir`."""
from nfs_client import *


def ask(port, program, version, procedure, *arguments):
    with connect_as_root(port) as link:
        body = xdr(1, 0, 2, program, version, procedure, 1, 24, 0, "desk", 0, 0, 0, 0, 0, *arguments)
        link.write(xdr(1 << 31 | len(body), body)), link.flush()
        return link.read(int.from_bytes(link.read(4), "big") % 2**31)[24:]


def main():
    start_ganesha()
    port, = struct.unpack(">I", ask(111, 100000, 2, 3, 100005, 3, 6, 0))     # GETPORT
    mounted = ask(port, 100005, 3, 1, "/farm")                               # MNT
    status, length = struct.unpack_from(">II", mounted); assert status == 0
    about = ask(2049, 100003, 3, 19, mounted[4:8 + length + -length % 4])    # FSINFO
    assert about[:4] == bytes(4)
    print("the gateway asks for", size := int.from_bytes(about[-24:-20], "big"))
    return size < 128 * 512


del M[2:]
run_gateway(main)
