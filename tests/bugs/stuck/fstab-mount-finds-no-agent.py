# needs: kind=waits cores=2 seconds=15
"""mount(8) takes PATH from its helpers, and the standard fence agents are in /usr/sbin. So with `fence_agent = "fence_ipmilan"`,
as docs/san.md has it, the documented line of fstab never mounted.
Right: it mounts, as `glockworks mount` does."""
from power import *
del M[2:]
def main():
    subprocess.run("mount -t tmpfs none /run; mkdir /dev/shm/upper /dev/shm/work;"
                   "mount -t overlay -o lowerdir=/usr/sbin,upperdir=/dev/shm/upper,workdir=/dev/shm/work none /usr/sbin", shell=True, check=True)
    write_agent("false"), shutil.copy(AGENT, "/usr/sbin/fence_mock"), os.symlink(BIN, "/usr/sbin/mount.glockworks")
    configure('fence_agent = "fence_mock"'), start()    # nodes that are started directly find it
    address = open(DIR + "/run/node-0.ip").read().strip(); stop("node-0")
    with open("/dev/shm/fstab", "w") as file: print(DIR, M[0], f"glockworks _netdev,timeout=0,name=node-0,address={address},log=/dev/shm/mount.log 0 0", file=file)
    mounted = subprocess.run(["mount", "--fstab", "/dev/shm/fstab", M[0]], capture_output=True, text=True, timeout=60); print(mounted.returncode, mounted.stderr)
    if "cannot run the fence agent" in mounted.stderr: return True
    assert mounted.returncode == 0 and os.path.ismount(M[0])
run(main, "--size", "1G")
