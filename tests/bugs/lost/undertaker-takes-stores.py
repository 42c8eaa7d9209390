# needs: kind=waits cores=2 seconds=5
"""A daemon is paused for 2.5 s, and its supervisor dies at once. The undertaker then takes the kernel's dirty pages.
Right: a node whose supervisor dies writes everything back, those stores too."""
from tools import *
def main():
    daemon = pid("node-0"); supervisor = int(open(f"/proc/{daemon}/task/{daemon}/children").read().split()[0])
    save(M[0] + "/table", b"old"); view = mmap.mmap(os.open(M[0] + "/table", os.O_RDWR), 3); view[:] = b"new"
    os.kill(daemon, signal.SIGSTOP), os.kill(supervisor, signal.SIGKILL), time.sleep(2.5), os.kill(daemon, signal.SIGCONT)
    print("another node reads", seen := open(M[1] + "/table", "rb").read())
    assert seen in (b"old", b"new")
    return seen == b"old"
run(main)
