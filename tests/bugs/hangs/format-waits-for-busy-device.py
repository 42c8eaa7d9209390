# needs: kind=waits cores=2 seconds=10
"""`format`, without `--force`, is pointed at a blank device that something on this machine holds for itself, as multipath or LVM does.
It waited for ever without a word, and formatted the device whenever that let go. Right: it fails, and says why."""
from rig import *
def sh(command): return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()
sh("truncate -s 1G /dev/shm/disk"); device = sh("losetup -f --show /dev/shm/disk"); os.open(device, os.O_RDONLY); sh(f"losetup -d {device}")
config = DIR + "/cluster.toml"
assert gw("init", DIR, "--device", device, "--masters", "127.0.0.2", "--etcd", "127.0.0.2").returncode == 0
text = open(config).read().replace('fencing = "reservations"', 'fencing = "agent"').replace('fence_agent = ""', 'fence_agent = "false"')
open(config, "w").write(text.replace("# machines =", "machines = { node-0 = {} } #"))
holder = os.open(device, os.O_RDONLY | os.O_EXCL)
tool = subprocess.Popen([BIN, "format", "--config", config], stderr=subprocess.PIPE, text=True)
with contextlib.suppress(subprocess.TimeoutExpired): tool.wait(35)
os.close(holder); complaint = tool.communicate(timeout=60)[1]; print(complaint)
if tool.returncode:
    assert "this machine" in complaint
    assert gw("format", "--config", config).returncode == 0
verdict(tool.returncode == 0)
