# needs: kind=waits cores=2 seconds=35
"""A farm with a fence agent has a power cut, and etcd comes back empty. One machine has been up for a few seconds, and mounts. The other mounts 20 s later.
Right: it keeps its power, as it does if etcd has its data."""
from power import *
import uuid


def boot_all():
    """For the processes that this one starts from now on."""
    with open("/dev/shm/boot", "w") as file: print(uuid.uuid4(), file=file)
    subprocess.run(["mount", "--bind", "/dev/shm/boot", "/proc/sys/kernel/random/boot_id"], check=True)   # in this script's own /proc
    if libc.unshare(0x80) != 0: skip("this machine allows no namespace of time")   # CLONE_NEWTIME
    with open("/proc/self/timens_offsets", "w") as file: file.write(f"boottime {10 - int(time.clock_gettime(time.CLOCK_BOOTTIME))} 0")


def main():
    use_agent_with_a_list(), save(M[1] + "/scene", b"old"), kill_together(["store", *KEEPERS, "node-0", "node-1"])
    for mount in M: until(lambda: attempt(os.statvfs, mount) == "ENOTCONN"), libc.umount2(mount.encode(), 2)
    shutil.rmtree(DIR + "/etcd-0"), boot_all()
    gw("up", DIR, "--only", ",".join(["store", *KEEPERS])).check_returncode(), gw("up", DIR, "--only", "node-0").check_returncode()
    within(20, lambda: os.path.exists(POWERED_OFF)), start(); assert open(M[1] + "/scene").read() == "old"
    return os.path.exists(POWERED_OFF)


use_nodes(2)
run(main, "--size", "1G")
