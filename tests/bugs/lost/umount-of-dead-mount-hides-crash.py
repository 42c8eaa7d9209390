# needs: kind=waits cores=4 seconds=8
"""A node crashes just after files were made on it, and the job unmounts before another has taken its place. `umount` succeeds, though the files are gone
and no call has failed. That is so if mount(8) did not start the node, and if it did and the next daemon is still waiting to join. Right: `umount` fails."""
from tools import *
FARM, LOG = "/dev/shm/farm", "/dev/shm/extra.log"
def daemons():
    command = lambda path: attempt(lambda: open(path).read())
    return [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/cmdline") if command(path).startswith("glockworks\0mount\0")]
def copy(top, folder):
    os.mkdir(top + folder); subprocess.run(["sync", "-f", top], check=True)
    for n in range(20):
        os.mknod(f"{top}{folder}/{n}")
unmount = lambda top: subprocess.run(["umount.glockworks", top], executable=BIN).returncode
def hides(status, folder):
    kept = len(os.listdir(M[0] + folder)); print(f"{folder}: umount gave {status}, and {kept} of 20 files exist")
    return status == 0 and kept < 20
def main():
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True); os.mkdir(FARM)
    copy(M[1], "/plain"); os.kill(pid("node-1"), signal.SIGKILL); time.sleep(0.5)
    plain = hides(unmount(M[1]), "/plain")
    subprocess.run(["mount.glockworks", DIR, FARM, "-o", f"_netdev,name=extra,log={LOG}"], executable=BIN, check=True)
    copy(FARM, "/tended"); [daemon] = daemons(); os.kill(daemon, signal.SIGKILL)
    os.kill(pid("etcd-0"), signal.SIGSTOP); time.sleep(2.5)      # which only makes the join slow
    status = unmount(FARM); os.kill(pid("etcd-0"), signal.SIGCONT)
    return hides(status, "/tended") or plain
del M[2:]
run(main, "--size", "1G")
