# needs: kind=waits cores=2 seconds=10
"""A job has stored to a mapping. The operator detaches the mount, and mounts the folder again. A `syncfs` there gives EIO while the job still runs. Right (P37): it gives 0."""
from watch import *
use_nodes(1)
PLACE = "/dev/shm/farm"


def helper(name, *words): return subprocess.run([f"{name}.glockworks", *words], executable=BIN, timeout=100)
def mount(): helper("mount", DIR, PLACE, "-o", f"_netdev,name=render,log={DIR}/log/render").check_returncode()


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", "/run"], check=True)
    os.mkdir(PLACE), mount(), save(PLACE + "/frame", b"old"); view = mmap.mmap(os.open(PLACE + "/frame", os.O_RDWR), 3); view[:] = b"new"
    helper("umount", "-l", PLACE).check_returncode(), mount()
    return libc.syncfs(os.open(PLACE, os.O_RDONLY)) != 0


run(main, "--size", "1G")
