# needs: kind=waits cores=2 seconds=4
"""Reads ahead that need a master fill the kernel's queue of background requests to its limit, and a writeback is held back behind them.
The daemon reads them and raises the limit, which starts nothing by itself. Right: the writeback needs no master, so a `close`, which waits for it and commits it, ends while they are away."""
from tools import *
LIMIT = 512
def main():
    save(M[1] + "/far", b"a"), os.truncate(M[1] + "/far", 1 << 30), save(M[0] + "/table", b"old")
    far, view = os.open(M[0] + "/far", os.O_RDONLY), mmap.mmap(table := os.open(M[0] + "/table", os.O_RDWR), 3)
    subprocess.run(["mount", "-t", "fusectl", "none", "/sys/fs/fuse/connections"], stderr=subprocess.DEVNULL)
    device, masters = os.stat(M[0]).st_dev, [pid(f"master-{n}") for n in range(3)]
    until(lambda: int(open(f"/sys/fs/fuse/connections/{os.major(device) << 20 | os.minor(device)}/max_background").read()) == LIMIT)
    os.utime(M[1] + "/far"); view[:] = b"new"
    signal_all([*masters, pid("node-0")], signal.SIGSTOP)
    for number in range(LIMIT): os.posix_fadvise(far, number << 20, 4096, os.POSIX_FADV_WILLNEED)
    syncer = fork(lambda: os.close(table)); time.sleep(0.1)
    os.kill(pid("node-0"), signal.SIGCONT); began = time.time(); code = wait(syncer); took = time.time() - began
    print(f"close took another {took:.2f} s")
    assert code == 0 or took > 15
    return took > 15
run(main)
