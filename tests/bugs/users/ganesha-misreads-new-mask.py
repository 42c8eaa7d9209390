# needs: cores=2 seconds=10
"""A user reads a file by NFS 3. Its owner then bars the user with a list's mask. The user reads it again before Ganesha has closed it.

Right: the user is refused, as on the mount.

Cause: Ganesha misreads such a mask, and the node refused it only new opens."""
from gateway import *


def main():
    make("/scene", b"the ending", 0o644), start_ganesha()
    fetch = lambda: sh("nfs-cat", f"{url('scene', 3)}&uid={ARTIST}&gid={ARTIST}").stdout
    assert fetch() == b"the ending"
    sh("setfacl", "-m", f"u:{ARTIST}:r,m::w", M[1] + "/scene", check=True)
    return fetch() == b"the ending"


del M[2:]
run_gateway(main)
