# needs: kind=waits cores=2 seconds=8
"""etcd is backed up. Later its data is lost in a power cut, so it is started empty and a new era begins. While the farm works, the backup is put back.
The masters took its view, which is of the earlier era, in place of their own. Every node was fenced, and lost what it had not synced.
Right (docs/failures.md): they write their view back, and nobody is fenced."""
from tools import *
def sh(command): subprocess.run(command, shell=True, check=True, cwd=DIR)
def main():
    members = sorted(os.path.basename(path) for path in glob.glob(DIR + "/etcd-?"))
    assert gw("down", DIR).returncode == 0
    sh("mkdir backup && mv etcd-? backup"); start()
    lock = os.open(M[0] + "/lock", os.O_CREAT | os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX); os.fsync(lock)
    signal_all(map(pid, members), signal.SIGKILL); time.sleep(0.5)
    sh("rm -r etcd-? && cp -a backup/* .")
    assert gw("up", DIR, "--only", ",".join(members)).returncode == 0
    adopted = lambda: logged("a new era has begun", "master")
    until(lambda: adopted() or logged("restoring the view", "master")); time.sleep(3)
    if adopted(): return True
    os.write(lock, b"x"), os.fsync(lock)
    assert open(M[1] + "/lock").read() == "x" and not logged("fenced; dropped every cache", "node")
del M[2:]
run(main, "--size", "1G")
