# needs: kind=waits cores=2 seconds=10
"""A job is writing. The operator detaches the mount with `umount -l`, and mounts the folder again. The job ends, and the old node writes everything back and leaves.
An `fsync` of the job's file on the new mount then gives EIO, and `umount` says that changes may be lost. Nothing has failed, and nothing is lost.
Right: with no fault, no sync fails (P37, P139).
With CONTROL=1 the new mount comes after the old node has left."""
from watch import *
use_nodes(1)
PLACE = "/dev/shm/farm"


def helper(name, *words): return subprocess.run([f"{name}.glockworks", *words], executable=BIN, timeout=100)
def mount(): helper("mount", DIR, PLACE, "-o", f"_netdev,name=render,log={DIR}/log/render").check_returncode()


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", "/run"], check=True)
    os.mkdir(PLACE), mount(); job = subprocess.Popen(["sh", "-c", f"exec >{PLACE}/log; while echo line; do sleep 0.01; done"])
    until(lambda: os.path.exists(PLACE + "/log")); helper("umount", "-l", PLACE).check_returncode()
    if not os.environ.get("CONTROL"): mount()
    job.kill(), until(lambda: logged(" left ", "render")), time.sleep(1)
    if os.environ.get("CONTROL"): mount()
    with open(PLACE + "/log") as file: synced = attempt(os.fsync, file)
    print("fsync:", synced, "umount:", helper("umount", PLACE).returncode); assert not logged("marked dead")
    return synced == "EIO"


run(main, "--size", "1G")
