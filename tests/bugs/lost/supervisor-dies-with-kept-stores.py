# needs: kind=waits cores=2 seconds=6
"""A daemon is paused for 2.5 s. Its supervisor takes the kernel's dirty pages to keep them for the daemon, and then dies. Stores to a mapping that had not
been synced are lost. Right: a node whose supervisor dies writes everything back."""
from tools import *
def main():
    daemon = pid("node-0"); supervisor = int(open(f"/proc/{daemon}/task/{daemon}/children").read().split()[0])
    save(M[0] + "/table", b"old"); view = mmap.mmap(os.open(M[0] + "/table", os.O_RDWR), 3); view[:] = b"new"
    os.kill(daemon, signal.SIGSTOP), time.sleep(2.5), os.kill(supervisor, signal.SIGKILL), os.kill(daemon, signal.SIGCONT)
    print("another node reads", seen := open(M[1] + "/table", "rb").read())
    assert seen in (b"old", b"new")
    return seen == b"old"
run(main)
