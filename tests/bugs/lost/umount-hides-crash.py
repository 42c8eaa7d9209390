# needs: kind=waits cores=2 seconds=25
"""A node that mount(8) started crashes just after files were made on it, and its parent starts another. The job then runs `syncfs` or `umount`,
which succeeds though the files are gone. Right: the first of them fails, even after a second crash. A crash with nothing to lose fails neither."""
from tools import *
FARM, LOG = "/dev/shm/farm", "/dev/shm/extra.log"
sync = lambda: subprocess.run(["sync", "-f", FARM]).returncode == 0
unmount = lambda: subprocess.run(["umount.glockworks", FARM], executable=BIN).returncode == 0
def crash():
    command = lambda path: attempt(lambda: open(path).read())
    [daemon] = [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/cmdline") if command(path).startswith("glockworks\0mount\0")]
    joins = open(LOG).read().count(" joined "); os.kill(daemon, signal.SIGKILL)
    until(lambda: open(LOG).read().count(" joined ") > joins and not isinstance(attempt(os.statvfs, FARM), str))
def lose_files(folder):
    os.mkdir(FARM + folder); assert sync()
    for n in range(20):
        os.mknod(f"{FARM}{folder}/{n}")
    crash()
    return len(os.listdir(M[0] + folder)) < 20
def main():
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True); os.mkdir(FARM)
    subprocess.run(["mount.glockworks", DIR, FARM, "-o", f"_netdev,name=extra,log={LOG}"], executable=BIN, check=True)
    with open(FARM + "/kept", "w") as file: file.write("frame")
    assert sync(); crash(); assert sync(), "nothing was lost"
    is_lost = lose_files("/first"); crash()
    hidden = {"syncfs": sync() and is_lost}; assert sync(), "the error is given once"
    is_lost = lose_files("/second")
    hidden["umount"] = unmount() and is_lost; assert not os.path.ismount(FARM)
    print("which calls hid a loss:", hidden)
    return any(hidden.values())
run(main, "--size", "1G")
