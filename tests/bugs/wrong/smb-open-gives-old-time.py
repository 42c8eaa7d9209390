# needs: kind=waits cores=2 seconds=10
"""While one workstation has a frame open by SMB, the answer to another's open has its old modification time, though the farm has rewritten it.
Right: the gateway serves every change that has returned (P163). With CONTROL=1 nobody has the frame open."""
from smb_client import *
def main():
    start_samba(), save(M[1] + "/frame", b"take 1"), os.utime(M[1] + "/frame", (10**9, 10**9))
    viewer = Station()
    CONTROL or viewer.open("frame", READ)
    save(M[1] + "/frame", b"take 2")
    print("the open gave", given := struct.unpack_from("<24xQ", Station().create("frame", READ))[0] // 10**7 - 11644473600)
    assert given in (10**9, int(os.stat(M[0] + "/frame").st_mtime))
    return given == 10**9
del M[2:]
run_gateway(main)
