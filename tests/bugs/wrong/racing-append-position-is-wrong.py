# needs: kind=busy cores=2 seconds=4
"""Two nodes append at the same time. The file position is then not at the end of what was written. Right: as on Linux, it is."""
from tools import *
def main():
    here, there = (os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2])
    def other():
        while True: os.write(there, b".")
    child, positions = fork(other), []; until(lambda: os.fstat(here).st_size)
    for n in range(100):
        os.write(here, b"<%02d>" % n); positions.append(os.lseek(here, 0, os.SEEK_CUR))
    os.kill(child, signal.SIGKILL), wait(child); log = open(M[2] + "/log", "rb").read()
    wrong = sum(log.index(b"<%02d>" % n) + 4 != position for n, position in enumerate(positions)); print(wrong, "of 100 positions were wrong")
    return wrong
run(main)
