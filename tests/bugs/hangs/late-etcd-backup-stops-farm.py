# needs: kind=waits cores=2 seconds=18
"""The disk is put back to a snapshot, and etcd is emptied. While the farm works, a backup of etcd that is later than the snapshot is put back.
Every node is fenced, and refuses the disk. Right: the masters write their own view back, and the farm works on."""
from tools import *


def sh(command): subprocess.run(command, shell=True, check=True, cwd=DIR)
def down(): gw("down", DIR).check_returncode()


def main():
    down(), sh("cp -a store snapshot")
    for _ in range(5): start(), down()   # each join and each leave raises the serial
    sh("mv etcd-0 backup && rm -r store && mv snapshot store"), start()
    os.kill(pid("etcd-0"), signal.SIGKILL), time.sleep(0.5), sh("rm -r etcd-0 && mv backup etcd-0")
    gw("up", DIR, "--only", "etcd-0").check_returncode()
    until(lambda: logged("refusing an old", "node") or logged("restoring the view", "master"))
    if refusals := logged("refusing an old", "node"): print(refusals[0])
    else: save(M[0] + "/frame", b"synced")
    return refusals


del M[1:]
run(main, "--size", "1G")
