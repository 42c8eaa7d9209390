# needs: kind=waits cores=2 seconds=15
"""A show has ended, so the operator takes `--publish comet` out of an NFS gateway's options, keeps another folder, and restarts it. Workstations could still make and delete files in `comet`.
They could also write a folder that root on the gateway had made at the top.

Right: workstations write only in the folders that their gateway publishes (P394, P462). The gateway does not start until `comet` has been handed over, and says so.

Cause: the whole volume is exported for writing, and the node knew only the gateway's name."""
from gateway import *
from tools import stop


def can_change_comet() -> bool:
    sh("nfs-cp", HERE + "/scene", url("comet/late", 3))
    client = ctypes.c_void_p(nfs.nfs_init_context()); assert nfs.nfs_mount(client, b"127.0.0.1", b"/farm") == 0
    nfs.nfs_unlink(client, b"/comet/scene")
    print("the folder has", names := os.listdir(M[1] + "/comet"))
    return names != ["scene"]


def main():
    gateway = start_publisher("nfs", "--publish", "comet"); write(HERE + "/scene", b"take 1")
    sh("nfs-cp", HERE + "/scene", url("comet/scene", 3), check=True)
    print("another folder at the top gives", made := attempt(os.mkdir, gateway.mount + "/stray")), gateway.stop()
    try: start_ganesha()
    except AssertionError: assert gateway.count("glockworks hand-over 'comet' --to-farm") and not listens(2049)
    else: assert can_change_comet(); return True

    reader = Gateway("nfs", "by-nfs")
    if can_change_comet(): return True
    reader.stop(), stop("node-0"), stop("node-1")
    assert gw("hand-over", "--config", DIR, "comet", "--to-farm").returncode == 0
    start(), start_ganesha()
    return can_change_comet() or made != "EROFS"


del M[2:]
run_gateway(main)
