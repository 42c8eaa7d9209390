"""A node whose supervisor is killed stops, and its programs get ENOTCONN, though its daemon is well. Right: another supervisor is started."""
from tools import *
def main():
    daemon, file = pid("node-0"), os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY)
    os.kill(int(open(f"/proc/{daemon}/task/{daemon}/children").read().split()[0]), signal.SIGKILL); time.sleep(2)
    answer = attempt(os.write, file, b"x"); print("2 s later, a write gives", answer)
    assert answer in (1, "ENOTCONN")
    return answer != 1
run(main)
