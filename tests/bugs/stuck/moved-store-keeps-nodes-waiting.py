# needs: kind=waits cores=2 seconds=6
"""After a power cut the store's folder is moved to another disk, with nothing lost. No node joins until an operator removes the file `provenance`.
Right: the farm starts by itself (P87)."""
from tools import *
STORE, ROLES = DIR + "/store", ["node-0", "master-0", "master-1", "master-2", "store"]
def is_serving(): return isinstance(attempt(os.stat, M[0] + "/frame"), os.stat_result)
def main():
    save(M[0] + "/frame", b"frame")
    pids = list(map(pid, ROLES)); signal_all(pids, signal.SIGSTOP), signal_all(pids, signal.SIGKILL), until(lambda: not any(os.path.exists(f"/proc/{it}") for it in pids))
    subprocess.run(["cp", "-a", "--sparse=always", STORE, DIR + "/moved"], check=True), shutil.rmtree(STORE), os.rename(DIR + "/moved", STORE)
    gw("up", DIR, "--only", ",".join(ROLES)).check_returncode()
    until(lambda: logged("`provenance`", "node-0") or is_serving(), 120)
    if waits := not is_serving(): os.unlink(STORE + "/provenance"), until(is_serving, 120)
    assert open(M[0] + "/frame").read() == "frame"
    return waits
del M[1:]
run(main, "--size", "1G")
