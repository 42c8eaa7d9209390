# needs: kind=waits cores=2 seconds=20
"""The machines of the masters and etcd are lost. They are started again, and etcd from a backup of an earlier era. The nodes have run throughout.
They passed over etcd's view as outlived, and the masters knew no other, so no node ever found a master again.
Right (P81, P88): the nodes work again within a minute, fenced or not."""
from tools import *
def sh(command): subprocess.run(command, shell=True, check=True, cwd=DIR)
def main():
    names = sorted(os.path.basename(path) for path in glob.glob(DIR + "/etcd-?")) + [f"master-{n}" for n in range(3)]
    assert gw("down", DIR).returncode == 0
    sh("mkdir backup && mv etcd-? backup"); start()
    save(M[0] + "/file", b"x"), time.sleep(6)
    signal_all(map(pid, names), signal.SIGKILL); time.sleep(0.5)
    sh("rm -r etcd-? && cp -a backup/* .")
    up = gw("up", DIR, "--only", ",".join(names)); assert up.returncode == 0, up.stderr
    began = time.time()
    while (outcome := attempt(save, M[1] + "/other", b"y")) and time.time() < began + 75: time.sleep(1)
    print(f"after {time.time() - began:.0f} s node 1 got", outcome)
    if outcome: return True
    assert open(M[1] + "/file").read() == "x"
del M[2:]
run(main, "--size", "1G")
