# needs: kind=waits cores=2 seconds=10
"""A job points `latest` at a folder of the volume by its full path, as `ln -s $PWD/v12 latest` does. In the share `farm` that link is missing from the listing, and no file can be opened through it.
No setting can mend that, since the gateway's mount is never at the nodes' path.

Right: the link is followed (P26, P464).

It takes plain use.

Cause, from reading: `Places::make` in crates/cli/src/gateway/mod.rs shows the volume to Samba under `--state`, so the link's target lies outside the share, and the gateway's machine has no other mount.

With CONTROL=1 the link is relative."""
from smb_client import *


def main():
    start_samba(), os.mkdir(M[1] + "/v12"), make("/v12/frame", b"take 1")
    os.symlink("v12" if CONTROL else M[1] + "/v12", M[1] + "/latest"); assert contents("/latest/frame") == b"take 1"
    print("listed:", listed := "latest" in smbclient("ls"), "read:", read := smbclient("get latest/frame -"))
    return not listed or read != "take 1"


del M[2:]
run_gateway(main)
