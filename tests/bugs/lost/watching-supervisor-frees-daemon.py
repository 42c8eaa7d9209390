# needs: kind=busy cores=4 seconds=30
"""A service takes a `flock` and forks into the background, and its supervisor adopts it. Its node is fenced, and another node takes the lock. The supervisor
keeps opening the lock file, as it would a pid file, and so the service can overwrite the new holder's synced data. Right: it gets EIO."""
from tools import *
def serve():
    fcntl.flock(os.open(M[0] + "/lock", os.O_RDWR), fcntl.LOCK_EX)
    if os.fork(): return
    until(lambda: os.path.exists("/dev/shm/go")); answers = []
    while len(answers) < 200 and None not in answers: answers.append(attempt(save, M[0] + "/data", b"old")), time.sleep(0.05)
    os.write(answer, f"{answers.count('EIO')} times EIO, and the last gave {answers[-1]}".encode())
def poll():
    while True: os.close(os.open(M[0] + "/lock", os.O_RDONLY)), time.sleep(0.01)
def main():
    for name in "/lock", "/data": save(M[1] + name, b"..."), os.chown(M[1] + name, 1001, 1001)
    libc.prctl(36, 1, 0, 0, 0); assert wait(fork(serve, 1001)) == 0
    rival = os.open(M[1] + "/lock", os.O_RDWR); assert attempt(fcntl.flock, rival, fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    fcntl.flock(rival, fcntl.LOCK_EX); save(M[1] + "/data", b"new"); threading.Thread(target=poll, daemon=True).start(); time.sleep(1); open("/dev/shm/go", "w")
    print("the old holder:", os.read(answers, 99)); return open(M[1] + "/data").read() == "old"
answers, answer = os.pipe()
del M[2:]
run(main, "--size", "1G")
