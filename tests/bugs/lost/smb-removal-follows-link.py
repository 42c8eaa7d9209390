# needs: cores=2 seconds=10
"""A shot's folder has a symbolic link to the studio's library. An artist removes the shot by SMB. The library's files are deleted too.

Right: as with `rm -r` on a node, nothing outside the shot goes (P2, P19).

Cause: Samba follows links itself, so the client sees a folder, and empties it.

With CONTROL=1 the shot has no link."""
from smb_client import *


def main():
    start_samba(), os.mkdir(to_write("/by-smb/library")), os.mkdir(to_write("/by-smb/shot")), make("/by-smb/library/tree", b"tree"), make("/by-smb/shot/frame", b"")
    if not CONTROL: os.symlink("../library", to_write("/by-smb/shot/assets"))
    print(smbclient("deltree shot", "by-smb")); assert "frame" not in attempt(os.listdir, M[1] + "/by-smb/shot")
    print("the library's file is there:", stays := os.path.exists(M[1] + "/by-smb/library/tree"))
    return not stays


del M[2:]
run_gateway(main)
