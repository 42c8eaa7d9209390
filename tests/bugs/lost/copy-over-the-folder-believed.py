# needs: kind=waits cores=2 seconds=8
"""After a power cut, a copy of the store's folder that is a moment old is put back over the folder with `cp -a`. It is believed, and a synced file is gone.

Right: the node waits, as it does for any folder that was copied while the volume was mounted.

With CONTROL=1 the folder is emptied first."""
from tools import *
STORE, ROLES = DIR + "/store", ["node-0", "master-0", "master-1", "master-2", "store"]
def copy(source, target): subprocess.run(["cp", "-a", "--sparse=always", source + "/.", target], check=True)
def main():
    save(M[0] + "/monday", b"frame"), time.sleep(1)
    os.kill(pid("store"), signal.SIGSTOP), copy(STORE, DIR + "/copy"), os.kill(pid("store"), signal.SIGCONT)
    save(M[0] + "/tuesday", b"frame")
    pids = list(map(pid, ROLES)); signal_all(pids, signal.SIGKILL), until(lambda: not any(os.path.exists(f"/proc/{it}") for it in pids))
    if os.environ.get("CONTROL"): shutil.rmtree(STORE)
    copy(DIR + "/copy", STORE), gw("up", DIR, "--only", ",".join(ROLES)).check_returncode()
    is_refused = lambda: logged("old or empty") or logged("old copy")
    until(lambda: is_refused() or isinstance(attempt(os.stat, M[0] + "/monday"), os.stat_result), 120)
    if is_refused(): return print("the copy was refused")
    print("the volume has", names := os.listdir(M[0]))
    return "tuesday" not in names
del M[1:]
run(main, "--size", "1G")
