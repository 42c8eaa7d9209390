# needs: kind=waits cores=2 seconds=30
"""A program holds a lock on each of three nodes, through a descriptor that only writes. They are frozen, cut off, and killed with their supervisor and undertaker.
Another node gets each lock while its old holder lives. Right: the holder is killed first, or the lock stays until it has been."""
from holders import *
def hold(top, name): fcntl.flock(os.open(f"{top}/{name}", os.O_WRONLY), fcntl.LOCK_EX), idle(name)
def is_doomed(process):
    pending = re.search(r"ShdPnd:\s*(\w+)", attempt(lambda: open(f"/proc/{process}/status").read()))
    return not pending or int(pending[1], 16) >> signal.SIGKILL - 1 & 1 or is_dead(process)
def is_shared(name, top, fault, mend=lambda: None):
    save(f"{M[3]}/{name}", b""); holder = fork(lambda: hold(top, name)); marker(name); file = os.open(f"{M[3]}/{name}", os.O_RDWR)
    def rival():
        fcntl.flock(file, fcntl.LOCK_EX); is_alone = is_doomed(holder); mark(name + ".taken")
        return int(not is_alone)
    fault(); taker = fork(rival); mend(); end = wait(taker); os.close(file); assert end in (0, 1)
    print(f"{name}: the old holder lived on: {bool(end)}")
    return end
def main():
    stop("node-0"); node = start_traced("node-0")
    def massacre(): signal_all(node, signal.SIGSTOP), signal_all(node[::-1], signal.SIGKILL)
    def restart(): until(lambda: logged("locks wait for proof") or os.path.lexists(MARK_FOLDER + "/killed.taken")), start()
    return any([is_shared("killed", M[0], massacre, restart), is_shared("frozen", M[1], lambda: os.kill(pid("node-1"), signal.SIGSTOP)), is_shared("cut", M[2], lambda: cut_off("node-2"))])
run(main, "--size", "1G")
