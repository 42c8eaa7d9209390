# needs: kind=waits cores=2 seconds=5
"""A node's supervisor is killed while it covers for a daemon that has no lease. The node stops, and its programs get ENOTCONN. Right: another supervisor is started."""
from tools import *
def main():
    daemon, file = pid("node-0"), os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY)
    os.kill(pid("store"), signal.SIGSTOP), until(lambda: logged("emptying the kernel's cache", "node-0")), time.sleep(0.1)
    os.kill(int(open(f"/proc/{daemon}/task/{daemon}/children").read().split()[0]), signal.SIGKILL), time.sleep(1), os.kill(pid("store"), signal.SIGCONT)
    answer = attempt(os.write, file, b"x"); print("a write then gives", answer)
    return answer != 1
del M[1:]
run_unbridged(main)
