# needs: kind=waits cores=4 seconds=7
"""A node's supervisor dies while the node has no lease, so the node writes everything back, leaves cleanly, and gives ENOTCONN (P50). Its mark stays as it was,
so `umount` of the dead mount fails, and says that changes may be lost. Right: it succeeds."""
from tools import *
def main():
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True); stop("node-0"), start()
    daemon, file = pid("node-0"), os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY); os.write(file, b"data"), os.close(file)
    os.kill(pid("store"), signal.SIGSTOP), until(lambda: logged("emptying the kernel's cache", "node-0")), time.sleep(0.1)
    os.kill(int(open(f"/proc/{daemon}/task/{daemon}/children").read().split()[0]), signal.SIGKILL), time.sleep(1), os.kill(pid("store"), signal.SIGCONT)
    until(lambda: len(logged(" left ", "node-0")) == 2), time.sleep(2)
    assert attempt(os.listdir, M[0]) == "ENOTCONN" and open(M[1] + "/frame").read() == "data"
    return subprocess.run(["umount.glockworks", M[0]], executable=BIN).returncode != 0
del M[2:]
run_unbridged(main, "--size", "1G")
