# needs: kind=waits cores=2 seconds=4
"""After a power cut the store is started on a copy that is a moment old. No process that saw the later state is left, and etcd had not yet heard of it.
So the copy was believed, and an fsynced file was gone. Right: the copy is refused."""
from tools import *
STORE, ROLES = DIR + "/store", [f"node-{n}" for n in range(4)] + [f"master-{n}" for n in range(3)] + ["store"]
def main():
    save(M[0] + "/monday", b"frame"), time.sleep(1)
    os.kill(pid("store"), signal.SIGSTOP), subprocess.run(["cp", "-a", "--sparse=always", STORE, DIR + "/copy"], check=True), os.kill(pid("store"), signal.SIGCONT)
    save(M[0] + "/tuesday", b"frame")
    pids = list(map(pid, ROLES)); signal_all(pids, signal.SIGKILL), until(lambda: not any(os.path.exists(f"/proc/{it}") for it in pids))
    shutil.rmtree(STORE), os.rename(DIR + "/copy", STORE); assert gw("up", DIR, "--only", ",".join(ROLES)).returncode == 0
    until(lambda: logged("old or empty") or logged("old copy") or isinstance(attempt(os.stat, M[1] + "/monday"), os.stat_result))
    if logged("old or empty") or logged("old copy"): return print("the copy was refused")
    print("the volume has", names := os.listdir(M[1]))
    return "tuesday" not in names
run(main, "--size", "1G")
