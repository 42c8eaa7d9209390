# needs: kind=busy cores=4 seconds=30
"""A shell has had `flock` lock one of its descriptors when its node's daemon is killed and started again. A program on another node takes the lock and
writes to the file that it guards. The shell goes on, and writes over that. Right: its write fails, as it does after a fencing."""
from tools import *
def main():
    script = "exec 9>$0/lock; flock 9; sync $0/lock; echo locked; read; echo old >$0/guarded"
    shell = subprocess.Popen(["bash", "-c", script, M[0]], stdin=subprocess.PIPE, stdout=subprocess.PIPE); assert shell.stdout.readline() == b"locked\n"
    daemon = pid("node-0"); os.kill(daemon, signal.SIGKILL); until(lambda: attempt(os.statvfs, M[0]) == "ENOTCONN" and not os.path.exists(f"/proc/{daemon}"))
    assert gw("up", DIR).returncode == 0
    fcntl.flock(os.open(M[1] + "/lock", os.O_RDWR), fcntl.LOCK_EX), save(M[1] + "/guarded", b"new\n")
    shell.communicate(b"\n")
    return open(M[1] + "/guarded").read() != "new\n"
run(main)
