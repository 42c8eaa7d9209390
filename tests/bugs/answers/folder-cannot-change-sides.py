# needs: kind=waits cores=2 seconds=20
"""An operator hands a folder of the farm's to a gateway, and later back.

Right: all that is in it changes sides, with its bytes, names and times, and the volume stays clean. It is refused while a node has the volume, and if a file has a name outside the folder.

Cause: a folder's side was fixed when it was made."""
from smb_client import *

FILES = ["/by-smb/scene", "/by-smb/second-name"] + [f"/by-smb/deep/er/frame-{n}" for n in range(300)]


def hand_over(*words: str) -> subprocess.CompletedProcess: return gw("hand-over", "--config", DIR, *words)
def stop_farm() -> None: gw("down", DIR).check_returncode()
def survey() -> list: return [(contents(name), os.stat(M[1] + name).st_ino, os.stat(M[1] + name).st_mtime_ns) for name in FILES]
def farm_may_write(name: str) -> bool: return attempt(lambda: os.close(os.open(M[1] + name, os.O_WRONLY))) != "EROFS"


def main():
    os.makedirs(M[1] + "/by-smb/deep/er"), os.mkdir(M[1] + "/leaky"), os.mknod(M[1] + "/by-smb/null", 0o20666, os.makedev(1, 3)), os.symlink("scene", M[1] + "/by-smb/link")
    for n, name in enumerate(FILES[2:]): write(M[n % 2] + name, name.encode())   # from two nodes, so that the folder is hot
    write(M[1] + FILES[0], bytes(70_000)), os.link(M[1] + FILES[0], M[1] + FILES[1]), make("/outside", b""), os.link(M[1] + "/outside", M[1] + "/leaky/inside")
    before = survey()
    assert "unmount it everywhere" in hand_over("by-smb", "--to-gateway", "by-smb").stderr
    stop_farm()
    assert "a name outside" in hand_over("leaky", "--to-gateway", "by-smb").stderr and "no folder" in hand_over("outside", "--to-farm").stderr
    print(done := hand_over("by-smb", "--to-gateway", "by-smb"))
    if done.returncode: return True
    gw("fsck", "--config", DIR).check_returncode(), start()
    assert survey() == before and not any(map(farm_may_write, FILES)) and farm_may_write("/leaky/inside") and os.stat(M[1] + "/by-smb/null").st_rdev == os.makedev(1, 3)
    gateway = start_samba()
    assert "NT_STATUS" not in smbclient(f"put {HERE}/smb.conf deep/er/frame-7; put {HERE}/smb.conf deep/new; del second-name", "by-smb")
    assert contents("/by-smb/deep/er/frame-7") == contents("/by-smb/deep/new") == open(HERE + "/smb.conf", "rb").read()

    gateway.stop(), stop_farm(), hand_over("by-smb/", "--to-farm").check_returncode(), start()
    assert farm_may_write("/by-smb/deep/new")
    os.rename(M[1] + "/by-smb", M[1] + "/old"), shutil.rmtree(M[1] + "/old"), stop_farm(), gw("fsck", "--config", DIR).check_returncode()


del M[2:]
run_gateway(main)
