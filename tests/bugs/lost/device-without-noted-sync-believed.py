# needs: kind=waits cores=2 seconds=25
"""After a crash of everything, a device holds what it did some seconds before. etcd has not heard of the later state.
Right: the master's notes have it refused, and the right device is then taken, though a sector that they name has rotted."""
from shared_device import *
RENEWALS = (64 << 10) + (5 << 20)
def notes(): return attempt(lambda: open(DIR + "/master-0.notes", "rb").read())
def crash(processes):
    for number in signal.SIGSTOP, signal.SIGKILL: signal_all([it.pid for it in processes], number)
    for it in processes: it.wait()
def mount(log):
    """On a machine that has booted since. Returns the volume's names, or None if the node has refused the disk."""
    os.makedirs(point := f"/dev/shm/{log}")
    node = daemon(log, "mount", point, "--name=node-0", "--config", f"{DIR}/0.toml")
    until(lambda: node.poll() is not None or os.path.exists(point + "/monday"), 120)
    if node.poll() is None: return os.listdir(point)
    assert logged("old or empty disk", log), logged("", log)

# After a power cut the farm would wait for that machine to boot.
nodes[1].terminate(), nodes.pop().wait()
save(M[0] + "/monday", b"frame"), time.sleep(1), servers[0].send_signal(signal.SIGSTOP)
old = frozen(nodes, snapshot)
save(M[0] + "/tuesday", b"frame"), time.sleep(1.5)
# The window is a promise about a machine with time to spare. The simulator holds it exactly.
for _ in range(3): before = notes(); within(5, lambda: notes() != before)
crash(servers + nodes); right = snapshot(); revert(old), write_agent("true"), start_servers()
if names := mount("on-the-copy"): print("the volume has", names); assert "tuesday" not in names; verdict(True)

revert(right), os.pwrite(os.open(DISK, os.O_WRONLY), b"rot" * 9, RENEWALS)
assert "tuesday" in mount("on-the-right-one")
verdict(False)
