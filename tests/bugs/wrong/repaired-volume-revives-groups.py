# needs: kind=waits cores=4 seconds=12
"""A volume is grown a long way and used. Then both superblocks go back. A repair gave the later groups up, with their files, though the map still listed them.
So the next `grow` did not wipe them, and nodes adopted them with their inodes. Right: the repair loses nothing, and `fsck` stays clean."""
from tools import *
CONFIG = "--config", DIR + "/cluster.toml"
def main():
    leave_only_the_store(); head = peek(0, 65536); start()
    assert "Grew" in gw("grow", "--size", "32G", *CONFIG).stdout    # several sectors of the map
    assert gw("down", DIR).returncode == 0; start()   # after a restart, nodes choose among all the groups
    files = {f"/{n}/{file}": os.urandom(50000) for n in range(4) for file in range(20)}
    for n in range(4): os.mkdir(f"{M[n]}/{n}")
    for name, data in files.items(): save(M[int(name[1])] + name, data)
    leave_only_the_store(); poke(0, head); assert gw("down", DIR).returncode == 0
    assert gw("up", DIR, "--only", "store,etcd-0,master-0,master-1,master-2").returncode == 0; time.sleep(2)
    assert (repair := gw("fsck", "--repair", "--yes", *CONFIG)).returncode == 0 and gw("fsck", *CONFIG).returncode == 0 and gw("grow", *CONFIG).returncode == 0
    if "damaged" in (found := gw("fsck", *CONFIG)).stdout: print(found.stdout[-600:]); return True
    assert found.returncode == 0
    start()
    if "loss:" in repair.stdout or any(attempt(lambda: open(M[0] + name, "rb").read()) != data for name, data in files.items()): return True
    for n in range(4): os.mkdir(f"{M[n]}/new-{n}"), save(f"{M[n]}/new-{n}/file", bytes(50000))
    leave_only_the_store(); check = gw("fsck", *CONFIG); print(*check.stdout.splitlines()[-2:])
    return check.returncode
run(main, "--size", "1G")
