# needs: kind=waits cores=2 seconds=15
"""Machines' names, `1.5G`, an address without its port and fstab's `relatime` were refused. And `status` took a wrong certificate or cluster id for a stopped cluster.
Right: a cluster that is set up so mounts, its file keeps the names when it is saved again, and `status` says what does not fit."""
from rig import *
def sh(command): subprocess.run(command, shell=True, check=True)
def status(folder): return gw("status", "--config", folder).stdout.splitlines()[-1]
def init(folder): gw("init", folder, "--store", "nas", "--masters", "boss, 192.0.2.3", "--etcd", "boss:7500", "--size", "1.5G", "--fence-agent", "none", "--allow-file-leases").check_returncode()
def serve(*role): subprocess.Popen([BIN, *role, "--config", DIR], stderr=subprocess.DEVNULL)
sh("printf '192.0.2.1 nas\\n192.0.2.2 boss\\n' >/dev/shm/hosts && mount --bind /dev/shm/hosts /etc/hosts && ip address add 192.0.2.1/24 dev lo &&"
   "mount -t tmpfs -o mode=755 none /run && mount -t tmpfs -o mode=755 none /var/log && mkdir /run/farm")
init(DIR), init("/dev/shm/other"), gw("format", "--config", DIR).check_returncode()
assert status(DIR).startswith("Stopped")
serve("store"), serve("etcd"), serve("master", "--index", "0"), serve("master", "--index", "1")
subprocess.run(["mount.glockworks", DIR, "/run/farm", "-o", "rw,relatime,acl,user_xattr"], executable=BIN, check=True)
gw("grow", "--config", DIR, "--size", "2.1 GB").check_returncode()
until(lambda: os.statvfs("/run/farm").f_blocks * 4096 > 1.5 * 2**30)
gw("certify", "--config", DIR, "render-07", "/dev/shm/render-07").check_returncode()
wrong = [line for line in ['address = "nas"', '["boss", "192.0.2.3"]', '["boss:7500"]', 'size = "1536M"'] if line not in open("/dev/shm/render-07/cluster.toml").read()]
for n, (mistake, advice) in enumerate([("cp ../other/tls/* tls", "certificate"), ("sed -i 's/^tls = .*/tls = false/' cluster.toml", "`tls`"),
                                       ("sed -i 's/^cluster_id = .*/cluster_id = \"00000000000000000000000000000001\"/' cluster.toml", "cluster_id")]):
    sh(f"mkdir /dev/shm/{n} && cd /dev/shm/{n} && cp -a {DIR}/cluster.toml {DIR}/tls . && {mistake}")
    print(said := status(f"/dev/shm/{n}"))
    wrong += [mistake] * (not said.startswith("Refused") or advice not in said)
print(wrong)
verdict(wrong)
