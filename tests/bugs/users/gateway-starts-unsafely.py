# needs: kind=waits cores=2 seconds=20
"""`gateway` is started with Debian 12's own servers, which ignore lists and give old times. It is started on a folder of the farm's, on another gateway's, and a second time under one name.

Right: each is refused with its cause, and leaves nothing mounted. A gateway serves only its clients, and one that publishes nothing lets them write nothing. One that is killed takes its server and its node along.

Cause: an operator started the servers by hand, so nothing checked them."""
from smb_client import *


def is_refused(cause: str, protocol: str, name: str, *more: str) -> bool:
    words = gateway_command(protocol, name, *more); words[words.index("--state") + 1] = HERE + "/refused"
    gateway = subprocess.Popen(words, stderr=subprocess.PIPE, text=True)
    try: said = gateway.communicate(timeout=60)[1]
    except subprocess.TimeoutExpired: return False
    print(said.splitlines()[-1])
    return gateway.returncode == 1 and cause in said and HERE + "/refused" not in open("/proc/self/mounts").read()


def main():
    os.mkdir(M[1] + "/frames"), make("/frames/1", b"take 1")
    if not (is_refused("install Samba 4.23", "smb", "old") and is_refused("install NFS-Ganesha 5.9", "nfs", "old")): return True
    use_backports(); samba = start_samba()
    if not all(is_refused("glockworks hand-over", "nfs", "other", "--publish", folder) for folder in ("frames", "by-smb")): return True
    if not is_refused("is running already", "nfs", "by-smb"): return True
    samba.process.kill(); until(lambda: not listens(445) and samba.count(" left "))
    Gateway("nfs", "by-smb")
    assert sh("nfs-cat", url("frames/1", 4)).stdout == b"take 1" and sh("nfs-cp", HERE + "/smb.conf", url("by-smb/new", 3)).returncode

    words = gateway_command("smb", "far", "--include", HERE + "/smb.conf"); words[words.index("--clients") + 1] = "192.0.2.0/24"
    serve(445, *words); assert "take 1" not in smbclient("get frames/1 -")


del M[2:]
run_gateway(main, backports=False)
