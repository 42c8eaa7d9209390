# needs: kind=busy cores=4 seconds=30
"""A server that has confined itself by `chroot` to a folder of the volume takes a `flock`. One of its threads keeps pointing one descriptor at a file and at a socket in turn. Its node is fenced, and another
node takes the lock. The server overwrites the new holder's synced data. Right: it gets EIO."""
from tools import *
import socket
def serve():
    os.chdir(M[0] + "/jail")
    os.chroot(".")
    os.setuid(1001); spare = os.dup(1); fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX); os.write(answer, b"!"); os.read(go, 1)
    def work():
        page, it = os.open("page", os.O_RDONLY), socket.socket()
        while True: os.dup2(page, spare), os.dup2(it.fileno(), spare)
    answers = []
    threading.Thread(target=work, daemon=True).start()
    while len(answers) < 20000 and None not in answers: answers.append(attempt(os.rename, "old", "data"))
    os.write(answer, f"{answers.count('EIO')} times EIO, and the last gave {answers[-1]}".encode())
def main():
    jail = M[1] + "/jail/"; os.mkdir(jail)
    for name in "lock", "data", "page", "old": save(jail + name, b"old"), os.chown(jail + name, 1001, 1001)
    fork(serve); os.read(answers, 1)
    rival = os.open(jail + "lock", os.O_RDWR); assert attempt(fcntl.flock, rival, fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    fcntl.flock(rival, fcntl.LOCK_EX); save(jail + "data", b"new"); os.write(start_it, b"!")
    print("the old holder:", os.read(answers, 99)); return open(jail + "data").read() == "old"
(answers, answer), (go, start_it) = os.pipe(), os.pipe()
del M[2:]
run(main, "--size", "1G")
