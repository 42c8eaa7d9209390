# needs: kind=waits cores=2 seconds=20
"""A farm has a fence agent. A node is fenced by order, then its daemon crashes and is started again, and then it is unmounted in three ways.
Right: its machine keeps its power each time, and when another node gets the lock that a program there had, that program is dead."""
from power import *
del M[2:]
def order(): subprocess.Popen([BIN, "fence", "node-0", "--config", DIR], stdout=subprocess.DEVNULL)
def crash():
    os.kill(pid("node-0"), signal.SIGKILL), time.sleep(1); address = open(DIR + "/run/node-0.ip").read().strip()
    daemon = subprocess.Popen([BIN, "mount", M[0], "--name=node-0", "--address", address, "--config", DIR], stderr=open(DIR + "/log/node-0.log", "a"))
    with open(DIR + "/run/node-0.pid", "w") as file: print(daemon.pid, file=file)
def lock(path):
    file = os.open(path, os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX)
    return lambda: "alive"
def unmount(flags, is_in_use=False):
    address = open(DIR + "/run/node-0.ip").read().strip(); path = tempfile.mkdtemp(dir="/dev/shm")
    daemon = subprocess.Popen([BIN, "mount", path, "--name=node-0", "--address", address, "--config", DIR]); until(lambda: os.path.ismount(path))
    assert open(path + "/scene").read() == "old"
    if flags is None:
        program = Program(lambda: mapping(path + "/scene")); os.symlink(BIN, "/dev/shm/umount.glockworks")
        subprocess.run(["/dev/shm/umount.glockworks", "-f", path], check=True); assert program.sees() != "old"
    else: assert libc.umount2(path.encode(), flags) == 0 or ctypes.get_errno() == errno.EINVAL
    return daemon.wait(60)
def main():
    use_agent(f"touch {POWERED_OFF}"); save(M[1] + "/scene", b"old"), save(M[1] + "/lock", b"")
    for fault in order, order, crash, crash:
        reader, holder, served = Program(lambda: mapping(M[0] + "/scene")), Program(lambda: lock(M[0] + "/lock")), len(logged("member removed", "master"))
        fault(); file = os.open(M[1] + "/lock", os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX); holder_is = holder.sees(0.5); os.close(file)
        print(f"{fault.__name__}: the power was cut: {os.path.exists(POWERED_OFF)}; the old holder says {holder_is}")
        if os.path.exists(POWERED_OFF) or holder_is == "alive": return True
        until(lambda: attempt(lambda: open(M[0] + "/scene").read()) == "old")
    ends = [unmount(0), unmount(1 | 2), unmount(None)]; time.sleep(5)
    print("after a plain, an unused forced and a helper's forced unmount, the daemons ended with", ends)
    return os.path.exists(POWERED_OFF) or any(ends)
run(main, "--size", "1G")
