# needs: cores=2 seconds=15
"""While one workstation has a frame open by SMB, every workstation was given its old modification time, though the farm has rewritten it.

Right: the gateway serves every change that has returned (P163).

Cause: before 4.23 Samba noted a file's time at its first open, and answered from that note until the last close.

With CONTROL=1 nobody has the frame open."""
from smb_client import *


def main():
    start_samba(), save(M[1] + "/frame", b"take 1"), os.utime(M[1] + "/frame", (10**9, 10**9))       # in 2001
    viewer = Station()
    if not os.environ.get("CONTROL"): viewer.open("frame", READ)
    save(M[1] + "/frame", b"take 2"), time.sleep(5)
    assert os.stat(M[0] + "/frame").st_mtime > time.time() - 60 and "take 2" in smbclient("get frame -")
    answers = [re.search("frame.*", smbclient("ls"))[0], re.search("write_time.*", smbclient("allinfo frame"))[0]]
    print(*answers, sep="\n")
    assert all("2001" in answer or time.strftime("%Y", time.gmtime(os.stat(M[0] + "/frame").st_mtime)) in answer for answer in answers)
    return any("2001" in answer for answer in answers)


del M[2:]
run_gateway(main)
