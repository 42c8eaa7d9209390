# needs: kind=waits cores=2 seconds=15
"""A farm with a fence agent has a power cut. The servers start, and then one machine mounts. The other has been booted too, and would mount 10 s later.
Right: it keeps its power, so that the farm comes back by itself."""
from power import *
import uuid
del M[2:]
def main():
    use_agent(f"echo $GLOCKWORKS_NODE >>{POWERED_OFF}"); save(M[1] + "/scene", b"old")
    everyone = [pid(name) for name in ("store", "etcd-0", "master-0", "master-1", "master-2", "node-0", "node-1")]
    signal_all(everyone, signal.SIGSTOP), signal_all(everyone, signal.SIGKILL), time.sleep(1)
    with open("/dev/shm/boot", "w") as file: print(uuid.uuid4(), file=file)
    subprocess.run(["mount", "--bind", "/dev/shm/boot", "/proc/sys/kernel/random/boot_id"], check=True)   # in this script's own /proc
    for name in "store", "etcd-0", "master-0", "master-1", "master-2", "node-0": assert gw("up", DIR, "--only", name).returncode == 0
    within(10, lambda: os.path.exists(POWERED_OFF)); start(); assert open(M[0] + "/scene").read() == open(M[1] + "/scene").read() == "old"
    if os.path.exists(POWERED_OFF): assert open(POWERED_OFF).read() == "node-1\n"; return True
run(main, "--size", "1G")
