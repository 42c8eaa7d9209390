# needs: kind=waits cores=2 seconds=27
"""While etcd is away, a master dies. Its shards stay where they are, so calls that need them get EIO, though two masters and all nodes are well.
Right: the calls succeed."""
from tools import *
def main():
    until(lambda: len(logged("master takes its share")) == 3)
    for n in range(24): os.mkdir(f"{M[0]}/{n}")
    os.listdir(M[1]), os.kill(pid("etcd-0"), signal.SIGSTOP), os.kill(pid("master-0"), signal.SIGKILL)
    failed = sum(wait(child) == 1 for child in [fork(lambda: int(attempt(os.mknod, f"{M[1]}/{n}/frame") == "EIO")) for n in range(24)])
    print(failed, "of 24 creates gave EIO")
    return failed
run(main)
