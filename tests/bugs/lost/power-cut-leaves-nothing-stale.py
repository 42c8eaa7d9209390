# needs: kind=waits cores=2 seconds=100
"""Each of these faults leaves a program with old data on a farm that has chosen no fence agent. Here a mock agent kills the machine's programs, after 3 s.
Right: once another node's change has returned, no program there gives the old answer."""
from power import *
from proc_lock import hold_lock_of_proc
del M[2:]
is_locked, held = threading.Event(), []
def kill(processes): signal_all(processes, signal.SIGSTOP), signal_all(processes[::-1], signal.SIGKILL)
def pause_daemon(_): os.kill(pid("node-0"), signal.SIGSTOP)
def freeze(machine): signal_all(machine, signal.SIGSTOP)
def kill_daemon(_): os.kill(pid("node-0"), signal.SIGKILL)
def kill_and_restart(machine):
    kill(machine); time.sleep(0.2)
    assert gw("up", DIR, "--only", "node-0").returncode == 0; put_on_machine(pid("node-0"))
def abort(_):
    with open(M[0] + "/unsynced", "w") as file: file.write("kept")
    assert libc.umount2(M[0].encode(), 1 | 2) == 0 or ctypes.get_errno() == errno.EINVAL   # MNT_FORCE | MNT_DETACH
def lock_page(_): is_locked.set(), pause_daemon(_), until(lambda: held)
def cut_off_in_a_long_purge(_):
    ip = lambda name: open(f"{DIR}/run/{name}.ip").read().strip()
    others = ", ".join(map(ip, ["master-0", "master-1", "master-2", "node-1"])); is_locked.set()
    subprocess.run(["nft", "add table ip t; add chain ip t c { type filter hook input priority 0; }; "
                    f"add rule ip t c ip saddr {ip('node-0')} ip daddr {{ {others} }} drop; add rule ip t c ip daddr {ip('node-0')} ip saddr {{ {others} }} drop"], check=True)
    return lambda: subprocess.run(["nft", "delete table ip t"], check=True)
def leave_unwatched(machine):
    server = hold_lock_of_proc(); kill([it for it in machine if it != pid("node-0")]), time.sleep(1), pause_daemon(machine)
    return lambda: os.kill(server, signal.SIGKILL)

def working_directory(path): os.chdir(path + ".d"); return os.getcwd
def bytes_left(path):
    file = os.open(path, os.O_RDONLY); os.read(file, 1)
    return lambda: struct.unpack("i", fcntl.ioctl(file, 0x541b, bytes(4)))[0]
def old_end(path):
    file, out = os.open(path, os.O_RDONLY), os.memfd_create("out"); os.read(file, 1)
    return lambda: os.sendfile(out, file, 3, 100)

def trial(look, fault):
    machine, name = boot(), f"/{look.__name__}-{fault.__name__}"
    save(M[1] + name, b"old"), os.mkdir(M[1] + name + ".d"); program = Program(lambda: look(M[0] + name))
    assert program.first == {mapping: "old", working_directory: M[0] + name + ".d", bytes_left: "2", old_end: "0"}[look], program.first
    if look is working_directory:                                # so that node-0 has no lock on either
        for path in M[1], M[1] + name + ".d": os.utime(path)
    mend = fault(machine)
    os.rmdir(M[1] + name + ".d") if look is working_directory else save(M[1] + name, b"new and longer")
    seen = program.sees(); print(f"{name[1:]}: the program saw {program.first}, and after the change {seen}")
    is_locked.clear(), [held.pop()() for _ in held[:]], callable(mend) and mend()
    if seen == program.first: verdict(True)
    until(lambda: os.path.exists(POWERED_OFF))

def main():
    intercept_recalls(lambda answer: held.append(answer) if is_locked.is_set() and os.path.exists(MACHINE) and len(held) < 1 else answer())
    use_power_switch()
    for fault in freeze, kill, kill_and_restart, abort, cut_off_in_a_long_purge, leave_unwatched: trial(mapping, fault)
    assert open(M[1] + "/unsynced").read() == "kept", "the aborted node did not write back"
    trial(working_directory, pause_daemon), trial(working_directory, kill_daemon), trial(bytes_left, kill_daemon), trial(old_end, lock_page)
run(main, "--size", "1G")
