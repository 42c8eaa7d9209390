# needs: kind=waits cores=2 seconds=45
"""The daemon of a hard mount freezes with a program's request, and is fenced. The program is killed, but cannot end until the daemon thaws.
Right: it ends within 30 s, as on a soft mount."""
from hard_mounts import *


def main() -> bool:
    daemon = remount_hard(0, "")
    held = os.open(M[1] + "/lock", os.O_CREAT | os.O_RDWR); fcntl.flock(held, fcntl.LOCK_EX)
    victim = fork(lambda: os.close(held) or fcntl.flock(os.open(M[0] + "/lock", os.O_RDWR), fcntl.LOCK_EX))
    until(lambda: "fuse_setlk" in open(f"/proc/{victim}/stack").read()), time.sleep(1)
    os.kill(daemon, signal.SIGSTOP), until(lambda: logged("fencing done")), os.kill(victim, signal.SIGKILL)
    with contextlib.suppress(TimeoutError): until(lambda: ending_of(victim), 30)
    has_hung = not ending_of(victim)
    os.kill(daemon, signal.SIGCONT), until(lambda: ending_of(victim))
    return has_hung


del M[3:]
run(main)
