# needs: kind=waits cores=2 seconds=6
"""A daemon freezes just as it has read a page's writeback. Its supervisor answers that in its place, and then dies. The store is lost, though the daemon
wakes unfenced. Right: a node whose supervisor dies writes everything back."""
from tools import *
def main():
    daemon = pid("node-0"); supervisor = int(open(f"/proc/{daemon}/task/{daemon}/children").read().split()[0])
    _, _, view, writer = store_and_freeze(0, "/table"); masters = [pid(f"master-{n}") for n in range(3)]
    signal_all(masters, signal.SIGSTOP), writer.join(20); assert not writer.is_alive()   # with the masters paused, nobody is fenced
    os.kill(supervisor, signal.SIGKILL), libc.ptrace(17, daemon, None, None), signal_all([daemon] + masters, signal.SIGCONT)
    print("another node reads", seen := open(M[1] + "/table", "rb").read(3))
    assert seen in (b"...", b"old")
    return seen == b"..."
run(main)
