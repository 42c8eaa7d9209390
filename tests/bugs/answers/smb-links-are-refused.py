# needs: cores=2 seconds=10
"""A workstation opens the farm's symbolic link `latest` by SMB, and was refused.

Right: it reads the file that the link points to.

Cause: a share that can be written needs `follow symlinks = no`, since Samba would follow links in removals and renames too."""
from smb_client import *


def main():
    start_samba(), make("/v1", b"take 1"), os.symlink("v1", M[1] + "/latest")
    desk = Station(); assert desk.read(desk.open("v1", READ)) == b"take 1"
    print("the open gives", hex(status := desk.ask(5, opening("latest", READ))[0]))
    return status != 0


del M[2:]
run_gateway(main)
