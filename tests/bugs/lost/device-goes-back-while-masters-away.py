# needs: kind=waits cores=2 seconds=20
"""The master is killed, and a node on a device goes on syncing. Then everything crashes, and the device comes back as it was when the master went.
The sync is gone, with no error. Right: it fails, or the device is refused."""
from shared_device import *
def crash(processes):
    for number in signal.SIGSTOP, signal.SIGKILL: signal_all([it.pid for it in processes], number)
    for it in processes: it.wait()

# After a power cut the farm would wait for that machine to boot.
nodes[1].terminate(), nodes.pop().wait()
file = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY); os.write(file, b"old"), os.fsync(file)
crash([servers.pop()]); old = frozen(nodes, snapshot)
os.pwrite(file, b"new", 0)
if attempt(os.fsync, file): verdict(False)
crash(servers + nodes), attempt(os.close, file), revert(old), write_agent("true"), start_servers()
os.makedirs(point := "/dev/shm/again")
node = daemon("again", "mount", point, "--name=node-0", "--config", f"{DIR}/0.toml")
until(lambda: node.poll() is not None or os.path.exists(point + "/frame"), 120)
assert node.poll() is None or logged("old or empty disk", "again")
verdict(node.poll() is None and open(point + "/frame").read() == "old")
