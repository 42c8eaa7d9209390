# needs: kind=waits cores=2 seconds=35
"""After a power cut the store is started on a copy of its folder. The node waits, since two masters are still away. The operator starts the store on the current folder.
The node then ended, and said that the current folder is an old copy.

Right: it joins, since it has used nothing of the copy.

With CONTROL=1 the node starts only when the current folder is back."""
from tools import *
STORE, SERVERS = DIR + "/store", "store,master-0,master-1,master-2"
def kill(roles):
    pids = list(map(pid, roles.split(","))); signal_all(pids, signal.SIGKILL), until(lambda: not any(os.path.exists(f"/proc/{it}") for it in pids))
def up(roles): gw("up", DIR, "--only", roles).check_returncode()
def main():
    save(M[0] + "/monday", b"frame"), kill(SERVERS + ",node-0")
    os.rename(STORE, DIR + "/current"), subprocess.run(["cp", "-a", "--sparse=always", DIR + "/current", STORE], check=True), up("store,master-0")
    if not os.environ.get("CONTROL"): up("node-0"), until(lambda: logged("start the store on the current one", "node-0") or logged("whether the store lacks a sync", "node-0"), 120)
    kill("store"), shutil.rmtree(STORE), os.rename(DIR + "/current", STORE), up(SERVERS + ",node-0" if os.environ.get("CONTROL") else SERVERS)
    refusals = lambda: logged("it holds an old copy", "node-0")
    until(lambda: refusals() or attempt(os.listdir, M[0]) == ["monday"], 120)
    print(*refusals())
    return refusals()
del M[1:]
run(main, "--size", "1G")
