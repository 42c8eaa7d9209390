# needs: kind=waits cores=4 seconds=9
"""A volume is grown and used. Then the disk's first 64 KiB, which hold both the superblock and its copy, go back to what they were before the growth.
Every file is still on the disk, and the group map still lists its group. But `grow` takes those groups for abandoned, wipes them, and reports success.
Right: `grow` gives the volume its size back with every file."""
from tools import *
CONFIG = "--config", DIR + "/cluster.toml"


def main():
    leave_only_the_store(); head = peek(0, 65536); start()
    assert "Grew" in gw("grow", "--size", "8G", *CONFIG).stdout
    assert gw("down", DIR).returncode == 0; start()   # after a restart, nodes choose among all the groups
    files = {f"/{n}/{file}": os.urandom(50000) for n in range(4) for file in range(20)}
    for n in range(4): os.mkdir(f"{M[n]}/{n}")
    for name, data in files.items(): save(M[int(name[1])] + name, data)
    leave_only_the_store(); poke(0, head); assert gw("down", DIR).returncode == 0
    assert gw("up", DIR, "--only", "store,etcd-0,master-0,master-1,master-2").returncode == 0; time.sleep(2)
    growth = gw("grow", *CONFIG); print(growth.stdout, growth.stderr)
    assert growth.returncode == 0
    start()
    lost = [name for name, data in files.items() if attempt(lambda: open(M[0] + name, "rb").read()) != data]
    print(len(lost), "of", len(files), "synced files are lost")
    return lost


run(main, "--size", "1G")
