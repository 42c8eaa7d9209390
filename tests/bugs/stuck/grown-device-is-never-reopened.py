# needs: kind=waits cores=2 seconds=80
"""A volume on a shared device with no world-wide name is grown. Later each machine's kernel removes the device, and 5 s after that it is back behind the same link.
No node takes it again: each has no lease, and fails every call.
Right: work goes on within moments of the disk's return (P81, P82, P129).
Cause: `Returning::is_the_same` (crates/disk/src/device/returning.rs) compares the whole first sector with the one that this handle last read. That is the superblock, which `grow` has changed.
A loop device stands in. With CONTROL=1 the device is enlarged, but the volume is not grown."""
from power import *
CONFIG, DISK, LINK, M[2:] = ("--config", DIR + "/cluster.toml"), "/dev/shm/disk", "/dev/shm/by-id-", []
LOOP_SET_STATUS64, LOOP_GET_STATUS64 = 0x4C04, 0x4C05


def sh(command): return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()
def daemon(name, *words): return subprocess.Popen([BIN, *words], stderr=open(f"{DIR}/log/{name}", "w"))


def attach(node):                                                # it goes when we do
    path = sh(f"losetup -f --show {DISK}"); device = os.open(path, os.O_RDWR); sh(f"losetup -d {path}; ln -sfn {path} {LINK}{node}")
    return device


def remove(node, device):
    status = bytearray(fcntl.ioctl(device, LOOP_GET_STATUS64, bytes(232))); struct.pack_into("Q", status, 24, 2 << 30)   # its offset
    fcntl.ioctl(device, LOOP_SET_STATUS64, bytes(status)), os.unlink(f"{LINK}{node}")
    assert os.lseek(device, 0, os.SEEK_END) == 0


sh(f"truncate -s 1G {DISK}"); devices = [attach(node) for node in range(2)]
gw("init", DIR, "--allow-file-leases", "--device", LINK + "0", "--masters", "127.0.0.2", "--etcd", "127.0.0.2").check_returncode()
text = open(CONFIG[1]).read().replace('fencing = "reservations"', 'fencing = "agent"').replace('fence_agent = ""', write_agent("false"))
text = text.replace("# machines =", "machines = { node-0 = {}, node-1 = {}, '%s' = {} } #" % os.uname().nodename)
open(CONFIG[1], "w").write(text), os.makedirs(DIR + "/log"), gw("format", *CONFIG).check_returncode()
daemon("etcd", "etcd", *CONFIG, "--data", DIR + "/etcd"), daemon("master", "master", *CONFIG)
for node, mount in enumerate(M):
    os.makedirs(mount); open(f"{DIR}/{node}.toml", "w").write(text.replace(LINK + "0", f"{LINK}{node}"))
    daemon(f"node-{node}", "mount", mount, f"--name=node-{node}", "--config", f"{DIR}/{node}.toml"); until(lambda: os.path.ismount(mount))
save(M[0] + "/texture", b"p" * 100_000), os.stat(M[1] + "/texture"), time.sleep(2)

sh(f"truncate -s 2G {DISK}; losetup -c {LINK}0; losetup -c {LINK}1")
if not os.environ.get("CONTROL"):
    attach(2), open(f"{DIR}/2.toml", "w").write(text.replace(LINK + "0", LINK + "2"))
    grown = gw("grow", "--config", f"{DIR}/2.toml"); assert "Grew" in grown.stdout, grown.stderr
time.sleep(10)
for node in range(2): remove(node, devices[node])
gone = time.time(); threading.Timer(5, lambda: [attach(node) for node in range(2)]).start()
while True:
    found, since = attempt(lambda: len(open(M[1] + "/texture", "rb").read())), time.time() - gone
    print(f"{since:.1f} s: {found}")
    if since > (45 if found == "EIO" else 10): break
    time.sleep(5)
print(*logged("cannot renew")[-1:], gw("status", *CONFIG).stdout, sep="\n")
assert found in ("EIO", 100_000)
verdict(found == "EIO")
