# needs: kind=waits cores=4 seconds=4
"""A user locks the folders in /proc of a node's processes. The node then never unmounts when it is told to stop, and `umount -f` never returns.
Right: both end, since they go through a procfs of their own (docs/security.md)."""
from tools import *
def ends(condition):
    try: until(condition, 30); return True
    except TimeoutError: return False
def main():
    os.symlink(BIN, "/dev/shm/umount.glockworks")
    stop("node-1"); forced = start_traced("node-1")
    unlock = lock_folders([f"/proc/{process}" for process in (pid("node-0"), *forced)])
    os.kill(pid("node-0"), signal.SIGTERM); forcing = subprocess.Popen(["/dev/shm/umount.glockworks", "-f", M[1]])
    stopped, returned = ends(lambda: M[0] not in open("/proc/self/mounts").read()), ends(lambda: forcing.poll() is not None)
    print(f"the node that was told to stop has unmounted: {stopped}; umount -f has returned: {returned}")
    unlock(); assert forcing.wait() == 0
    return not stopped or not returned
del M[2:]
run(main)
