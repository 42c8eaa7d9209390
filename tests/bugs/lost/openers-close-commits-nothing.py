# needs: kind=waits cores=2 seconds=10
"""A job opens its frame, and has a worker write it through an inherited descriptor. The worker stays, as one of a pool does. The job closes the frame, and its node crashes.
The `close` had succeeded, and the frame is empty. Right: the close of the process that opened the file commits."""
from tools import *


def main() -> bool:
    frame, (done, tell) = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY), os.pipe()
    os.fsync(frame)
    fork(lambda: (os.write(frame, b"pixels"), os.write(tell, b"."), signal.pause()))
    os.read(done, 1), os.close(frame), os.kill(pid("node-0"), signal.SIGKILL)
    found = open(M[1] + "/frame", "rb").read(); print("another node finds", found)
    return found != b"pixels"


del M[2:]
run(main, "--size", "1G")
