# needs: kind=waits cores=2 seconds=20
"""A farm has a fence agent. A node is fenced by order, then its daemon crashes and is started again, and then it is unmounted in three ways.
Right: its machine keeps its power each time, since no file was open when it was fenced, and it then shows what another node has written."""
from power import *
del M[2:]
def order(): subprocess.Popen([BIN, "fence", "node-0", "--config", DIR], stdout=subprocess.DEVNULL)
def crash():
    os.kill(pid("node-0"), signal.SIGKILL), time.sleep(1); address = open(DIR + "/run/node-0.ip").read().strip()
    daemon = subprocess.Popen([BIN, "mount", M[0], "--name=node-0", "--address", address, "--config", DIR], stderr=open(DIR + "/log/node-0.log", "a"))
    with open(DIR + "/run/node-0.pid", "w") as file: print(daemon.pid, file=file)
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
    use_agent(f"touch {POWERED_OFF}"); save(M[1] + "/scene", b"old")
    for turn, fault in enumerate([order, order, crash, crash]):
        save(M[1] + "/frame", b"old"); assert open(M[0] + "/frame").read() == "old"
        # The second lock shows that the node has heard of the close, which the kernel sends late.
        with open(M[0] + "/frame") as file: fcntl.flock(file, fcntl.LOCK_EX)
        with open(M[1] + "/frame") as file: fcntl.flock(file, fcntl.LOCK_EX)
        fault(), until(lambda: len(logged("fencing done")) > turn), save(M[1] + "/frame", b"new")
        print(f"{fault.__name__}: the power was cut: {os.path.exists(POWERED_OFF)}")
        if os.path.exists(POWERED_OFF): return True
        until(lambda: isinstance(attempt(os.listdir, M[0]), list)); assert open(M[0] + "/frame").read() == "new"
    ends = [unmount(0), unmount(1 | 2), unmount(None)]; time.sleep(5)
    print("after a plain, an unused forced and a helper's forced unmount, the daemons ended with", ends)
    return os.path.exists(POWERED_OFF) or any(ends)
run(main, "--size", "1G")
