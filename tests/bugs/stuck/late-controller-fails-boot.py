# needs: kind=waits cores=2 seconds=10
"""After a power cut, a machine is up before its power controller answers. The fence agent's trial fails, and a line in fstab is tried only once.
Right: with the documented `timeout=0` the mount waits, and succeeds when the controller is back. Without that it is refused at once."""
from power import *
del M[2:]
DOWN, LOG, HELPER = "/dev/shm/controller-is-down", "/dev/shm/mount.log", "/dev/shm/mount.glockworks"
def mount(more):
    address = open(DIR + "/run/node-0.ip").read().strip()
    return subprocess.Popen([HELPER, DIR, M[0], "-o", f"_netdev,name=node-0,address={address},log={LOG}{more}"])
def main():
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    configure(write_agent("false", status=f"test ! -e {DOWN}")), start(), save(M[1] + "/scene", b"old"), stop("node-0")
    os.symlink(BIN, HELPER), open(DOWN, "w").close()
    assert mount("").wait(30) == 32; os.unlink(LOG)
    helper = mount(",timeout=0"); until(lambda: "could not be fenced" in attempt(lambda: open(LOG).read()))
    assert not os.path.ismount(M[0]); os.unlink(DOWN)
    if helper.wait(30): return True
    assert open(M[0] + "/scene").read() == "old"
run(main, "--size", "1G")
