# needs: cores=2 seconds=10
"""A file's list has a mask that lacks a right that others have. A user whom the list does not name asks NFS-Ganesha for it, and is refused.

Right: the user reads it, as on the mount.

Cause: Ganesha misreads such a mask, so the node keeps the file from it."""
from gateway import *


def main():
    for name in "/open", "/listed": make(name, b"scene", 0o644)
    sh("setfacl", "-m", "u:7:r,m::w", M[1] + "/listed", check=True), start_ganesha()
    fetch = lambda name: sh("nfs-cat", f"{url(name, 3)}&uid={ARTIST}&gid={ARTIST}").stdout
    assert fetch("open") == sh("cat", M[0] + "/listed", user=ARTIST, group=ARTIST, extra_groups=[]).stdout == b"scene"
    return fetch("listed") != b"scene"


del M[2:]
run_gateway(main)
