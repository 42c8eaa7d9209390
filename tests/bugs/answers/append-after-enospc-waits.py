# needs: kind=waits cores=2 seconds=8
"""An append has room when its size is told to the other nodes, and none by the time that they have all answered. It is refused, and they keep that size.
Their next appends wait 16 s, and give `EIO`. Right (P14, P400): the size has been taken back when the refused call returns."""
from tools import *
from concurrent.futures import ThreadPoolExecutor

SIZE, LINE = 4090, b"frame 1 is done\n"


def main() -> bool:
    os.mkdir(M[0] + "/show"), save(M[0] + "/show/log", b"x" * SIZE)
    limit = lambda size: gw("quota", "set", M[0] + "/show", "--bytes", size).check_returncode()
    limit("8K")
    logs = [os.open(top + "/show/log", os.O_WRONLY | os.O_APPEND) for top in M[:3]]
    rival, slow = os.open(M[0] + "/show/frame", os.O_CREAT | os.O_WRONLY), pid("node-2")
    # Node 0 now has the log's lock and the quota's last block, and so needs node 2 only to tell it.
    os.write(rival, bytes(4096)), os.ftruncate(rival, 0), os.ftruncate(logs[0], SIZE)
    with ThreadPoolExecutor(1) as pool:
        os.kill(slow, signal.SIGSTOP)
        refused = pool.submit(attempt, os.write, logs[0], LINE)
        until(lambda: kernels_size(logs[1]) > SIZE), os.write(rival, bytes(4096))
        os.kill(slow, signal.SIGCONT)
        assert refused.result() == "EDQUOT"
    size = kernels_size(logs[1])
    limit("1G")
    outcome = attempt(os.write, logs[1], LINE)
    print(f"node 1's kernel had {size} bytes of {SIZE}, and its next append gave {outcome}")
    return outcome == "EIO" or size > SIZE


del M[3:]
run(main, "--size", "1G")
