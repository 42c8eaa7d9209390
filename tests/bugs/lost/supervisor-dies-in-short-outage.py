# needs: kind=waits cores=2 seconds=8
"""The store is away for 3.5 s. Node 0's supervisor dies as that begins, while a call waits for the store, and node 1's dies while it is covering. Node 2's dies while
its daemon is paused for 2.3 s. Each node has changes that it has not synced, and can start no other supervisor. Right: it writes everything back, and its mount stays."""
from tools import *
def main():
    daemons = [pid(f"node-{node}") for node in range(3)]
    supervisors = [int(open(f"/proc/{daemon}/task/{daemon}/children").read().split()[0]) for daemon in daemons]
    def opened(node, name):
        save(path := f"{M[node]}/{name}{node}", b"old"); return os.open(path, os.O_RDWR)
    logs, waited_for, views = [opened(node, "log") for node in range(3)], opened(0, "frame"), [mmap.mmap(opened(node, "table"), 3) for node in range(3)]
    assert all(view[:] == b"old" for view in views)
    assert libc.mount(b"none", b"/proc", b"tmpfs", 0, None) == 0     # hides the program that they would start
    os.kill(pid("store"), signal.SIGSTOP); views[0][:] = b"new"
    for log in logs: os.pwrite(log, b" and more", 3)
    os.pwrite(waited_for, b" and more", 3); threading.Thread(target=attempt, args=(os.fsync, waited_for)).start(); time.sleep(0.1)
    os.kill(daemons[2], signal.SIGSTOP), signal_all(supervisors[::2], signal.SIGKILL); time.sleep(2.3)
    signal_all(daemons[2:], signal.SIGCONT), os.kill(supervisors[1], signal.SIGKILL); time.sleep(1.1)
    os.kill(pid("store"), signal.SIGCONT); assert libc.umount2(b"/proc", 2) == 0
    seen = [open(f"{M[3]}/{name}", "rb").read() for name in ("log0", "log1", "log2", "table0")]
    print("another node reads", seen, *logged("marked dead"), sep="\n")
    until(lambda: not any(os.path.exists(f"/proc/{daemon}") for daemon in daemons))
    assert [attempt(os.listdir, top) for top in M[:3]] == ["ENOTCONN"] * 3
    return seen != [b"old and more"] * 3 + [b"new"]
run_unbridged(main)
