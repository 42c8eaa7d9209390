# needs: kind=waits cores=2 seconds=37
"""A farm's device is fenced only by the agent, which fails for now. A mount's three processes are killed together, and its locks rightly stay.
Then `grow` is run on that machine. It joins under the machine's name and is taken for the mount's return, so the locks move and a mapping shows old data for good.
Right (P132): a command spares nobody, and the locks stay until the agent succeeds."""
from power import *
import socket
def sh(command): return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()
def device():                                                    # one for each machine; it goes when we do
    path = sh("losetup -f --show /dev/shm/disk"); os.open(path, os.O_RDONLY); sh(f"losetup -d {path}"); return path
def daemon(name, *words): subprocess.Popen([BIN, *words], stderr=open(f"{DIR}/log/{name}", "w"), env={**os.environ, "RIG_MARK": name})
os.umask(0o22); sh("truncate -s 1G /dev/shm/disk"); path, config, other, host = device(), DIR + "/cluster.toml", DIR + "/other.toml", socket.gethostname()
assert gw("init", DIR, "--allow-file-leases", "--device", path, "--masters", "127.0.0.2", "--etcd", "127.0.0.2").returncode == 0
text = open(config).read().replace('fencing = "reservations"', 'fencing = "agent"').replace('fence_agent = ""', write_agent("false"))
text = text.replace("# machines =", f'machines = {{ "{host}" = {{}}, other = {{}} }} #')
open(config, "w").write(text), open(other, "w").write(text.replace(f'"{path}"', f'"{device()}"'))
assert gw("format", "--config", config).returncode == 0
for folder in DIR + "/log", M[0], M[1]: os.makedirs(folder)
daemon("etcd", "etcd", "--config", config, "--data", DIR + "/etcd"), daemon("master", "master", "--config", config)
daemon("other", "mount", M[1], "--name=other", "--address=127.0.0.9", "--config", other), until(lambda: logged("joined", "other"))
daemon("doomed", "mount", M[0], "--config", config), until(lambda: os.path.ismount(M[0]) and os.path.ismount(M[1])); time.sleep(1)
save(M[1] + "/file", b"old"); view = mmap.mmap(os.open(M[0] + "/file", os.O_RDONLY), 3, prot=mmap.PROT_READ); assert view[:3] == b"old"
doomed = [int(it.split("/")[2]) for it in glob.glob("/proc/[0-9]*/environ") if "RIG_MARK=doomed" in attempt(lambda: open(it, errors="replace").read())]
signal_all(doomed, signal.SIGSTOP), signal_all(doomed, signal.SIGKILL), until(lambda: logged("the fence agent failed"))
growth = gw("grow", "--config", config); print(growth.stdout, growth.stderr)
error = attempt(save, M[1] + "/file", b"new"); time.sleep(3); print("the write:", error or "confirmed", "the mapping:", view[:3])
verdict(not error and view[:3] == b"old")
