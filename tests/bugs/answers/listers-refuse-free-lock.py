# needs: kind=busy cores=2 seconds=6
"""A program lists a directory over and over, and locks nothing. Most runs of `flock -n` on that directory fail on another node. Right: all succeed."""
from tools import *


def main() -> bool:
    os.mkdir(M[0] + "/spool")
    def watch():
        while True: os.listdir(M[1] + "/spool")
    watcher = fork(watch)
    ends = [subprocess.run(["flock", "-n", M[0] + "/spool", "true"]).returncode for _ in range(200)]
    os.kill(watcher, signal.SIGKILL); assert wait(watcher) == -signal.SIGKILL and set(ends) <= {0, 1}
    print(sum(ends), "of 200 were refused")
    return any(ends)


del M[2:]
run(main, "--size", "1G")
