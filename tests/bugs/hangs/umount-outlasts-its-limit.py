# needs: kind=waits cores=2 seconds=78
"""The store is away, and a node with a change that it has not committed is unmounted. `umount` takes 85 s or more. Right: it fails within 80 s, and the volume is unmounted."""
from rig import *
def main():
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    for name in ("mount", "umount"): os.symlink(BIN, f"/dev/shm/{name}.glockworks")
    farm = "/dev/shm/farm"; os.mkdir(farm)
    subprocess.run(["/dev/shm/mount.glockworks", DIR, farm, "-o", "_netdev,name=extra,address=127.9.9.1,log=/dev/shm/extra.log"], check=True)
    with open(farm + "/frame", "w") as file: file.write("frame")
    os.kill(pid("store"), signal.SIGSTOP); began = time.monotonic()
    done = subprocess.run(["/dev/shm/umount.glockworks", farm], capture_output=True, text=True); took = time.monotonic() - began
    print(f"umount: status {done.returncode} after {took:.0f} s, {done.stderr.strip()!r}")
    assert done.returncode != 0 and farm not in open("/proc/self/mounts").read()
    return took > 80
del M[1:]
run(main, "--size", "1G")
