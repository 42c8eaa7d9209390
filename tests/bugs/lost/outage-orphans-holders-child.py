# needs: kind=waits cores=2 seconds=40
"""A program takes a lock, starts a child that has no descriptor of it, and ends when a long outage gives it an error. Its node is fenced only after that.
Right: the child is killed. A process that has got the number of another child meanwhile is not."""
from holders import *
def hold():
    file = os.open(M[0] + "/lock", os.O_CREAT | os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX)
    for name in "child", "brief": fork(lambda: os.close(file) or idle(name))
    marker("out"); assert attempt(os.write, file, b"x") == "EIO"
def start_as(number):
    """The rig's process numbers are its own, and a thread of a daemon may be quicker to take this one."""
    with open("/proc/sys/kernel/ns_last_pid", "w") as last: last.write(str(number - 1))
    return fork(lambda: time.sleep(400))
def main():
    libc.prctl(36, 1, 0, 0, 0)   # PR_SET_CHILD_SUBREAPER
    holder = fork(hold); child, brief = marker("child"), marker("brief")
    signal_all([*masters(), pid("node-0")], signal.SIGSTOP), until(lambda: logged("the node has no lease", "node-0")), mark("out")
    assert wait(holder) == 0
    os.kill(brief, signal.SIGKILL), wait(brief), time.sleep(0.05); stranger = start_as(brief)
    signal_all(masters(), signal.SIGCONT), until(lambda: logged("fencing done"))
    with contextlib.suppress(TimeoutError): until(lambda: is_dead(child), 10)
    print("the child lives:", not is_dead(child), "and so does the stranger:", not is_dead(stranger))
    return not is_dead(child) or is_dead(stranger)
del M[2:]
run(main, "--size", "1G")
