"""Importing this starts two nodes on a shared device, which a script can copy and put back."""
from power import *
CONFIG, DISK, M[2:] = ("--config", DIR + "/cluster.toml"), "/dev/shm/disk", []
def sh(command): return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()
def device():                                                    # one for each machine, over the same file; it goes when we do
    path = sh(f"losetup -f --show {DISK}"); os.open(path, os.O_RDONLY); sh(f"losetup -d {path}"); return path
def daemon(name, *words): return subprocess.Popen([BIN, *words], stderr=open(f"{DIR}/log/{name}", "w"))
def frozen(nodes, work):
    for node in nodes: node.send_signal(signal.SIGSTOP)
    time.sleep(0.1); result = work()
    for node in nodes: node.send_signal(signal.SIGCONT)
    return result
def snapshot():
    f, start, pieces = os.open(DISK, os.O_RDONLY), 0, []
    with contextlib.suppress(OSError):
        while True:
            start = os.lseek(f, start, os.SEEK_DATA); end = os.lseek(f, start, os.SEEK_HOLE)
            pieces.append((start, os.pread(f, end - start, start))); start = end
    return pieces
def revert(pieces):
    f = os.open(DISK, os.O_RDWR); libc.fallocate(f, 3, ctypes.c_long(0), ctypes.c_long(1 << 30))
    for start, data in pieces: os.pwrite(f, data, start)
sh(f"truncate -s 1G {DISK}"); paths = [device() for _ in M]
assert gw("init", DIR, "--allow-file-leases", "--device", paths[0], "--masters", "127.0.0.2", "--etcd", "127.0.0.2").returncode == 0
text = open(CONFIG[1]).read().replace('fencing = "reservations"', 'fencing = "agent"').replace('fence_agent = ""', write_agent("false"))
text = text.replace("# machines =", "machines = { node-0 = {}, node-1 = {} } #")
open(CONFIG[1], "w").write(text), os.makedirs(DIR + "/log")
made = gw("format", *CONFIG); assert made.returncode == 0, made.stderr
def start_servers(): return [daemon("etcd", "etcd", *CONFIG, "--data", DIR + "/etcd"), daemon("master", "master", *CONFIG)]
servers, nodes = start_servers(), []
for n, m in enumerate(M):
    os.makedirs(m); open(f"{DIR}/{n}.toml", "w").write(text.replace(f'"{paths[0]}"', f'"{paths[n]}"'))
    nodes.append(daemon(f"node-{n}", "mount", m, f"--name=node-{n}", "--config", f"{DIR}/{n}.toml")); until(lambda: os.path.ismount(m))
