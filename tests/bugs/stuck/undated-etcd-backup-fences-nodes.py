# needs: kind=waits cores=2 seconds=18
"""The disk is put back to a snapshot, and etcd is emptied. While the farm works, a backup of etcd that is later than the snapshot is put back.
By that backup the disk is an old one. Right: either the masters write their own view back, or the node refuses the disk and names the way out. No synced file is lost."""
from tools import *
def sh(command): subprocess.run(command, shell=True, check=True, cwd=DIR)
def down(): assert gw("down", DIR).returncode == 0
def main():
    members = sorted(os.path.basename(path) for path in glob.glob(DIR + "/etcd-?"))
    down(); sh("cp -a store snapshot")
    for _ in range(5): start(), down()                           # each join and each leave raises the serial
    sh("mkdir backup && mv etcd-? backup && rm -r store && mv snapshot store"); start()
    save(M[0] + "/frame", b"synced")
    signal_all(map(pid, members), signal.SIGKILL); time.sleep(0.5)
    sh("rm -r etcd-? && cp -a backup/* .")
    assert gw("up", DIR, "--only", ",".join(members)).returncode == 0
    adopted = lambda: logged("a new era has begun", "master")
    until(lambda: adopted() or logged("restoring the view", "master"))
    if adopted():
        until(lambda: logged("refusing an old", "node")); print(refusal := logged("refusing an old", "node")[-1])
        if "stop every node and master, empty etcd and run fsck" not in refusal: return True
        gw("down", DIR); sh("rm -r etcd-?"); assert gw("fsck", "--config", DIR).returncode == 0; start()
    return attempt(lambda: open(M[0] + "/frame").read()) != "synced"
del M[1:]
run(main, "--size", "1G")
