# needs: kind=waits cores=4 seconds=8
"""A program that has never locked anything still has a file open from before its node's daemon was restarted. Later another program of that user
locks the file, and the node is fenced. The first is taken for a holder, and all its changes give EIO. Right: they work. So they do with an `O_PATH` descriptor."""
from tools import *
def main():
    os.chmod(M[0], 0o777), save(M[1] + "/file", b""), os.chmod(M[1] + "/file", 0o666)
    (ready, tell), (go, start) = os.pipe(), os.pipe()
    def bystander():
        _kept = os.open(M[0] + "/file", os.O_RDONLY); os.write(tell, b"!"), os.read(go, 1); _path = os.open(M[0] + "/file", os.O_PATH)
        answers = [attempt(save, M[0] + "/own", b"x") for _ in range(3) if not time.sleep(1)]; print(answers)
        return int(any(answers))
    def holder(): fcntl.flock(os.open(M[0] + "/file", os.O_RDWR), fcntl.LOCK_EX), os.write(tell, b"!"), time.sleep(100)
    child = fork(bystander, 1001); os.read(ready, 1)
    stop("node-0"); assert gw("up", DIR).returncode == 0
    fork(holder, 1001), os.read(ready, 1); joins = len(logged("joined", "node-0"))
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > joins)
    os.write(start, b"!"); return wait(child)
del M[2:]
run(main, "--size", "1G")
