# needs: kind=waits cores=2 seconds=35
"""A machine with a member of etcd has died, and its name no longer resolves. `certify --server` is run for its successor, and succeeds.
The name comes back, and the member starts with that certificate. Its peers and every client refuse it for good.
Right: a certificate that works, or a refusal, as in release 0.5.0 (P354, P114).
Cause: `issue` (crates/cli/src/certify.rs) signs the stand-in address that `address::list` has given the unknown name.
With CONTROL=1 the name stays."""
from tools import *
HOSTS, CONFIG, NEW = "/dev/shm/hosts", ("--config", DIR), "/dev/shm/lock-c"
MACHINES = {"nas": "192.0.2.1", "lock-a": "192.0.2.2", "lock-b": "192.0.2.3", "lock-c": "192.0.2.4"}
def sh(command): subprocess.run(command, shell=True, check=True)
def daemon(name, *words, config=DIR): return subprocess.Popen([BIN, *words, "--config", config], stderr=open(f"{DIR}/log/{name}", "w"))
def etcd(n, config=DIR): return daemon(f"etcd-{n}", "etcd", f"--index={n}", f"--data={DIR}/etcd-{n}", config=config)
def publish(without=None):
    with open(HOSTS, "w") as file: file.writelines(f"{address} {name}\n" for name, address in MACHINES.items() if name != without)
def is_well(): return gw("status", *CONFIG).returncode == 0

publish(), sh(f"echo 'hosts: files' >/dev/shm/nss && mount --bind /dev/shm/nss /etc/nsswitch.conf && mount --bind {HOSTS} /etc/hosts")   # in this script's own mounts
for address in MACHINES.values(): sh(f"ip address add {address}/32 dev lo")
gw("init", DIR, "--size=1G", "--store=nas", "--masters=lock-a,lock-b", "--etcd=lock-a,lock-b,lock-c", "--fence-agent=none", "--allow-file-leases").check_returncode()
os.mkdir(DIR + "/log"), gw("format", *CONFIG).check_returncode(), daemon("store", "store")
members = [etcd(n) for n in range(3)]
for n in range(2): daemon(f"master-{n}", "master", f"--index={n}")
os.makedirs(M[0]), daemon("node-0", "mount", M[0], "--name=node-0"), until(lambda: os.path.ismount(M[0])), until(is_well)

members[2].kill(), members[2].wait()
if not os.environ.get("CONTROL"): publish(without="lock-c")
issued = gw("certify", "--server", "lock-c", NEW, *CONFIG); print("certify:", issued.returncode, issued.stderr, issued.stdout)
publish()
if issued.returncode: gw("certify", "--server", "lock-c", NEW, *CONFIG).check_returncode()
etcd(2, NEW)
with contextlib.suppress(TimeoutError): until(is_well, 20)
status = gw("status", *CONFIG); print(status.stdout, *(refusals := logged("not 192.0.2.4", "etcd"))[:1], sep="\n")
assert status.returncode == 0 or refusals
verdict(status.returncode)
