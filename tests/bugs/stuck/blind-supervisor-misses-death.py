# needs: kind=waits cores=2 seconds=5
"""A daemon is killed while its supervisor has no descriptor to look at it with. Its socket stays open, as when one of its threads is stuck in the kernel,
and its undertaker is paused. The supervisor took the signal for a false alarm, and held calls for a daemon that was dead. Right: once it can look, it ends the mount."""
from tools import *
import resource
PIDFD_GETFD = 438
def main():
    stop("node-0"); processes, daemon = start_traced("node-0"), pid("node-0")
    supervisor, undertaker = (next(it for it in processes if open(f"/proc/{it}/comm").read() == name + "\n") for name in ("glock-supervise", "undertaker"))
    file, handle = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY), os.pidfd_open(daemon)
    for name in os.listdir(f"/proc/{daemon}/fd"):
        if attempt(os.readlink, f"/proc/{daemon}/fd/{name}").startswith("socket:"): libc.syscall(PIDFD_GETFD, handle, int(name), 0)
    limits = resource.prlimit(supervisor, resource.RLIMIT_NOFILE); resource.prlimit(supervisor, resource.RLIMIT_NOFILE, (0, limits[1]))
    os.kill(undertaker, signal.SIGSTOP), os.kill(daemon, signal.SIGKILL), time.sleep(0.5)
    resource.prlimit(supervisor, resource.RLIMIT_NOFILE, limits)
    began, answer = time.time(), attempt(os.write, file, b"x"); print(f"a write gave {answer} after {time.time() - began:.1f} s")
    os.kill(undertaker, signal.SIGCONT)
    assert answer in ("EIO", "ENOTCONN", "ECONNABORTED")
    return answer == "EIO"
del M[1:]
run(main)
