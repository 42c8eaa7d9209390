# needs: kind=waits cores=2 seconds=25
"""A farm has no fence agent. On a machine with a boot and a /run of its own, the mount is detached by `umount -l` while a job holds a lock, and then the daemon crashes.
The supervisor kills the job, which ends the mount, and so says no farewell. The locks stay until an operator frees them. Right: they move within seconds (P72).
With CONTROL=1 the mount is not detached."""
from holders import *
from proofs import *
import uuid
FAR, ADDRESS = "/dev/shm/far", "192.0.2.7"


def boot():
    """Its mount propagates to us, and nothing else does."""
    with open("/dev/shm/boot", "w") as file: print(uuid.uuid4(), file=file)
    os.mkdir(FAR), subprocess.run(f"ip address add {ADDRESS}/32 dev lo && mount --make-shared /dev/shm", shell=True, check=True)
    apart = 'mount --bind /dev/shm/boot /proc/sys/kernel/random/boot_id && mount -t tmpfs none /run && exec "$@"'
    command = [BIN, "mount", FAR, "--name", "far", "--address", ADDRESS, "--config", DIR]
    daemon = subprocess.Popen(["unshare", "-m", "--propagation", "unchanged", "sh", "-c", apart, "sh", *command], stderr=subprocess.DEVNULL)
    until(lambda: os.path.exists(FAR + "/scene"))
    return daemon


def job():
    file = os.open(FAR + "/scene", os.O_RDONLY); fcntl.flock(file, fcntl.LOCK_EX), os.read(file, 3), idle("job")


def main():
    save(M[0] + "/scene", b"old"); daemon = boot(); fork(job); holder = marker("job")
    if not os.environ.get("CONTROL"): assert libc.umount2(FAR.encode(), 2) == 0   # MNT_DETACH
    daemon.kill(), until(lambda: is_dead(holder))

    change = Change(save, M[0] + "/scene", b"new"); is_stuck = not within(10, lambda: change.is_done)
    print("another node's write has succeeded:", not is_stuck)
    if is_stuck: gw("fence", "far", "--is-off", "--config", DIR), change.must_end()
    return is_stuck


use_nodes(2)
run(main, "--size", "1G")
