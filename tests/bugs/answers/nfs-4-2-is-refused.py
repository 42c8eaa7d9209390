# needs: cores=2 seconds=10
"""A workstation mounts by NFS 4.2, and is refused.

Right: it reads the farm's file, as it does by 4.1.

Cause: `gateway` turns 4.2 off, since Ganesha answers its READ_PLUS wrongly."""
from nfs_client import *


def main():
    start_ganesha(), make("/scene", b"the farm's")
    assert Desk(1).read("scene") == b"the farm's"
    try: assert Desk(2).read("scene") == b"the farm's"
    except Refused as refusal:
        assert refusal.args[0] == 10021, refusal                 # MINOR_VERS_MISMATCH
        return True


del M[2:]
run_gateway(main)
