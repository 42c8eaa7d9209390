# needs: kind=waits cores=2 seconds=4
"""The daemons may not mount `fusectl`, so a user's flood of reads ahead could fill the kernel's queue, and get the node fenced.
Right: the node does not mount, and says why."""
from tools import *
def deny_fusectl():
    intercept(430, lambda thread, arguments, answer: answer(errno.EPERM if memory_of(thread, arguments[0], 7) == b"fusectl" else 0))   # fsopen
def main():
    stop("node-0"), deny_fusectl()
    if gw("up", DIR).returncode == 0: return True
    until(lambda: logged("cannot mount fusectl", "node-0")); assert M[0] not in open("/proc/self/mounts").read()
del M[2:]
run(main)
