# needs: kind=waits cores=2 seconds=25
"""On a device that only an agent fences, a node is fenced for a lossy link, which is then mended. Its machine joins again with proof, and keeps its power, but serves nothing for nearly 6 s.
Right: every node works within 5 s of the end of a bad link (P81).
Cause: the link takes 2 s to count as good. Only then does the fencer wait 2 s for writes (`DRAIN` in crates/disk/src/device/guard.rs) and 2 s for the lease, though the proof has ended both.
With CONTROL=1 the operator fences the node, and its link stays good."""
from power import *
DISK, M[3:] = "/dev/shm/disk", []
def sh(command): return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()
def device(): path = sh(f"losetup -f --show {DISK}"); os.open(path, os.O_RDONLY); sh(f"losetup -d {path}"); return path
def daemon(name, *words): subprocess.Popen([BIN, *words], stderr=open(f"{DIR}/log/{name}", "w"))
def configuration(name, path):
    with open(f"{DIR}/{name}.toml", "w") as file: file.write(text.replace(f'"{paths[0]}"', f'"{path}"'))
    return "--config", f"{DIR}/{name}.toml"
sh(f"truncate -s 1G {DISK}"); paths = [device() for _ in M]
gw("init", DIR, "--allow-file-leases", "--device", paths[0], "--masters", "127.0.0.2", "--etcd", "127.0.0.2").check_returncode()
text = open(DIR + "/cluster.toml").read().replace('fencing = "reservations"', 'fencing = "agent"').replace('fence_agent = ""', write_agent("sleep 5; false"))
text = text.replace("# machines =", "machines = { node-0 = {}, node-1 = {}, node-2 = {} } #")
CONFIG = configuration("cluster", paths[0]); os.makedirs(DIR + "/log"), gw("format", *CONFIG).check_returncode()
daemon("etcd", "etcd", *CONFIG, "--data", DIR + "/etcd"), daemon("master", "master", *CONFIG)
for n, m in enumerate(M):
    os.makedirs(m), daemon(f"node-{n}", "mount", m, f"--name=node-{n}", f"--address=127.0.1.{n + 1}", *configuration(n, paths[n])), until(lambda: os.path.ismount(m))

if os.environ.get("CONTROL"): daemon("fence", "fence", "node-0", *CONFIG), until(lambda: logged("incarnation is over", "node-0"))
else:
    rules = "".join(f"ip {end} 127.0.1.1 numgen random mod 100 < 20 drop;" for end in ("saddr", "daddr"))
    sh(f"nft 'table ip t {{ chain c {{ type filter hook input priority 0; {rules} }}; }}'")
    until(lambda: logged("incarnation is over", "node-0"), 120), sh("nft delete table ip t")
began = time.time(); save(M[0] + "/frame", b"pixels"); took = time.time() - began
print(f"it works after {took:.1f} s", *logged("fencing done"), sep="\n"); assert logged("keeps its power")
verdict(took > 5)
