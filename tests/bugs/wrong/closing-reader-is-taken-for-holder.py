# needs: kind=waits cores=4 seconds=30
"""One program has lost a lock in a fencing, and is idle. Others of the same user never lock, but in each a thread opens that file for a moment, again and again.
The other thread writes to a file of its own, and now and then gets EIO. Right: no write fails."""
from tools import *
def main():
    os.chmod(M[0], 0o777); ready, tell = os.pipe()
    save(M[1] + "/file", b"a"), os.chmod(M[1] + "/file", 0o666)
    def holder(): fcntl.flock(os.open(M[0] + "/file", os.O_RDWR), fcntl.LOCK_EX), os.write(tell, b"!"), time.sleep(100)
    def read():
        while True:
            file = os.open(M[0] + "/file", os.O_RDONLY)
            os.read(file, 1), time.sleep(0.002), os.close(file), time.sleep(0.002)
    def bystander():
        own, end, answers = os.open(f"{M[0]}/own{os.getpid()}", os.O_CREAT | os.O_WRONLY), time.time() + 20, []
        for number in range(100): os.dup2(1, 100 + number)
        threading.Thread(target=read, daemon=True).start()
        while time.time() < end: answers.append(attempt(os.write, own, b"x")), time.sleep(0.01)
        print(answers.count("EIO"), "of", len(answers), "writes failed"); return int("EIO" in answers)
    fork(holder, 1001), os.read(ready, 1)
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    return any([wait(child) for child in [fork(bystander, 1001) for _ in range(4)]])
del M[2:]
run(main, "--size", "1G")
