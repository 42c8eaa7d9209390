# needs: kind=waits cores=2 seconds=12
"""One flipped bit in the middle of a crashed node's journal stops its recovery. Its locks are held until the whole farm is unmounted for a repair,
and other nodes get EIO. Right: the rest of the volume goes on."""
from tools import *
def main():
    slot = slot_of("node-0")
    for n in range(20): save(f"{M[0]}/{n}", b"frame")
    os.kill(pid("node-0"), signal.SIGSTOP); time.sleep(0.2)
    flip(records(slot)[-5] + 50); os.kill(pid("node-0"), signal.SIGKILL)
    until(lambda: logged("member removed", "master") or logged("recovery failed"))
    lister = fork(lambda: int(attempt(os.listdir, M[1]) == "EIO")); time.sleep(8)
    waits = os.waitpid(lister, os.WNOHANG)[0] == 0
    print("8 s after the crash, another node's listing", "still waits" if waits else "has ended", *logged("recovery failed")[:1], sep="\n")
    return logged("recovery failed") and not logged("member removed", "master")
run(main, "--size", "1G")
