# needs: kind=waits cores=2 seconds=10
"""While a cluster's block store is down, a new cluster is given that store's folder by mistake. `snapshot adopt` takes the volume from the nodes that wait for it.
Right: it refuses a disk that nodes are using (P232), and goes ahead once the operator has said that they are gone.
Cause: it took the keys in any store's folder for those of a copy."""
from tools import *
NEW = "/dev/shm/new"


def main():
    gw("up", NEW, "--nodes=1", "--size=1G", "--only=master-0").check_returncode(), gw("down", NEW).check_returncode()
    store = pid("store"); os.kill(store, signal.SIGKILL); until(lambda: not os.path.exists(f"/proc/{store}"))
    os.symlink(DIR + "/store", NEW + "/store")
    adopt = gw("snapshot", "adopt", "--config", NEW); print(adopt.stdout, adopt.stderr)
    if adopt.returncode == 0: return True
    assert "using this disk" in adopt.stderr
    os.unlink(NEW + "/store/provenance"), gw("snapshot", "adopt", "--config", NEW).check_returncode()
    return False


run(main, "--size", "1G")
