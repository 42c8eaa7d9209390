# needs: kind=waits cores=2 seconds=4
"""An append of over 256 segments is split, and another node's appends come between its pieces. Right: all that one `writev` reports as written lies together,
and no call fails, though each is as long as the one before."""
from tools import *
def main():
    here, there = (os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2])
    def append(letter): return os.writev(here, [bytes([letter]) * 3 for _ in range(1024)])
    assert append(0) == 3072, "an append that raced nothing was short"
    def other():
        while True: os.write(there, b"\0")
    child = fork(other); until(lambda: os.fstat(here).st_size > 3072)
    written = {letter: append(letter) for letter in range(1, 101)}
    os.kill(child, signal.SIGKILL), wait(child); log = open(M[2] + "/log", "rb").read()
    assert all(log.count(letter) == length for letter, length in written.items())
    torn = sum(log.rindex(letter) + 1 - log.index(letter) != length for letter, length in written.items())
    print(torn, "of 100 appends were torn, and", sum(length < 3072 for length in written.values()), "were short")
    return torn
run(main)
