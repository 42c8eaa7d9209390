# needs: cores=2 seconds=10
"""A shot's folder has a symbolic link to the studio's library. An artist removes the shot by SMB. The library's files are deleted too.

Right: as with `rm -r` on a node, nothing outside the shot goes (P2, P19).

Cause: Samba follows links itself, so the client sees a folder, and empties it.

With CONTROL=1 the shot has no link."""
from smb_client import *


def main():
    start_samba(), os.mkdir(M[1] + "/library"), os.mkdir(M[1] + "/shot"), make("/library/tree", b"tree"), make("/shot/frame", b"")
    if not CONTROL: os.symlink("../library", M[1] + "/shot/assets")
    print(smbclient("deltree shot"))
    print("the library's file is there:", stays := os.path.exists(M[1] + "/library/tree"))
    return not stays


del M[2:]
run_gateway(main)
