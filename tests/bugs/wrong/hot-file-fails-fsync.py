# needs: kind=waits cores=4 seconds=9
"""Two nodes share a hot file. One stores to its mapping, and the other reads that and syncs it. The first node crashes, and is started again.
The store is safe, and a sync has confirmed it, but the next fsync there gives EIO. Right: it succeeds."""
from tools import *
def main():
    alarms = 0
    for turn in range(3):
        name = f"/table-{turn}"; save(M[0] + name, bytes(8192))
        for n in range(40):
            with open(M[n % 2] + name, "a") as file: file.write("hot")
        with open(M[0] + name, "r+b") as file: view = mmap.mmap(file.fileno(), 8192); view[:3] = b"new"
        with open(M[1] + name, "rb", 0) as file: assert file.read(3) == b"new"; os.fsync(file.fileno())
        os.kill(pid("node-0"), signal.SIGKILL); until(lambda: len(logged("member removed", "master")) > turn); start()
        assert open(M[0] + name, "rb").read(3) == b"new"
        alarms += attempt(os.fsync, os.open(M[0] + name, os.O_RDONLY)) == "EIO"
    print(alarms, "false alarms in 3 crashes")
    return alarms
del M[2:]
run(main, "--size", "1G")
