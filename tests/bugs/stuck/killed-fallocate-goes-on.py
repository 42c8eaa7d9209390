# needs: kind=waits cores=2 seconds=10
"""A program that is killed in a large `fallocate` does not end, and the allocation goes on. With the disk 30 ms away, that would take a quarter of an hour.
Right: the program ends, and the file takes no more space. With CONTROL=1 it asks for 1 GiB."""
from tools import *
from slow_link import delay_store


def main():
    file = os.open(M[0] + "/image", os.O_CREAT | os.O_WRONLY, 0o644); delay_store(0.03)
    child = fork(lambda: os.posix_fallocate(file, 0, (1 if os.environ.get("CONTROL") else 8192) << 30))
    taken = lambda: os.stat(M[1] + "/image").st_blocks
    until(taken), os.kill(child, signal.SIGKILL)
    try: until(lambda: os.waitpid(child, os.WNOHANG)[0], 15)
    except TimeoutError: return True
    before = taken(); time.sleep(3)
    return taken() != before


run(main, "--size", "40T")
