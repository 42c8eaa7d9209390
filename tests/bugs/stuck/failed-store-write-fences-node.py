# needs: kind=waits cores=2 seconds=15
"""For 3 s the store's own file system fails writes to its stripes. A node that writes 4 MiB meanwhile is fenced at once, its `fsync` gives EIO, and a program that holds a lock there is killed.
Right: the store keeps the write in its log and tries again, as it does for a short overwrite, and nobody is fenced (P299, P82). With CONTROL=1 no write fails."""
from tools import *
HOST = "/dev/shm/host"
def shell(command): subprocess.run(["bash", "-ec", command], check=True)
def hold_lock():
    fcntl.flock(os.open(M[0] + "/lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX), time.sleep(300)
def main():
    gw("down", DIR).check_returncode(), os.mkdir(HOST)
    shell(f"truncate -s 2G {HOST}.img; mkfs.ext4 -q {HOST}.img; mount -o loop {HOST}.img {HOST}; mv {DIR}/store {HOST}; ln -s {HOST}/store {DIR}/store")
    start(), save(M[0] + "/frame", b"a" * (4 << 20)); holder = fork(hold_lock); time.sleep(3)
    if not os.environ.get("CONTROL"): shell(f"chattr +i {HOST}/store/stripes-*")
    mending = threading.Timer(3, shell, [f"chattr -i {HOST}/store/stripes-*"]); mending.start()
    outcome = attempt(save, M[0] + "/frame", b"b" * (4 << 20)); mending.join(), time.sleep(2)
    fencings, is_killed = logged("member marked dead"), os.waitpid(holder, os.WNOHANG)[0] != 0
    print(f"the write gave {outcome}; {len(fencings)} fencings; the lock's holder was killed: {is_killed}", *logged("incarnation is over")[:1], sep="\n")
    return outcome or fencings
del M[2:]
run(main, "--size", "1G")
