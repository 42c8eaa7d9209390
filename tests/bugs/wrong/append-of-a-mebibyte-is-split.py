# needs: kind=waits cores=2 seconds=6
"""An append of 1 MiB or 256 segments needs two requests if its buffer is not aligned, or the daemon's pipe holds only 256 pages.
Another node's append comes between those, and the call ends short. Right: each is written whole, and lies together."""
from tools import *

LENGTH = 1 << 20
ROUNDS = 16


def main() -> bool:
    here, there = (os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2])
    plain, memory = os.open(M[0] + "/log", os.O_WRONLY), memoryview(mmap.mmap(-1, LENGTH + 4096))
    segments = [memory[page * 4096:][:100] for page in range(256)]
    ways = {
        "aligned": (LENGTH, lambda: os.write(here, memory[:LENGTH])),
        "unaligned": (LENGTH, lambda: os.write(here, memory[1:][:LENGTH])),
        "256 segments": (25600, lambda: os.writev(here, segments)),
        "RWF_APPEND": (LENGTH, lambda: os.pwritev(plain, [memory[:LENGTH]], 0, os.RWF_APPEND)),
    }

    def append_dots() -> None:
        while True: os.write(there, b".")

    rival, letters, calls = fork(append_dots), iter(range(128, 256)), []
    until(lambda: os.stat(M[0] + "/log").st_size > 100)
    for way, (length, append) in ways.items():
        for _ in range(ROUNDS):
            letter = bytes([next(letters)])
            memory[:] = letter * len(memory)
            calls.append((way, letter, length, append()))
    os.kill(rival, signal.SIGKILL), wait(rival)
    log = open(M[2] + "/log", "rb").read()
    split = [way for way, letter, length, written in calls if not written == length == log.rindex(letter) + 1 - log.index(letter)]
    print("split:", {way: split.count(way) for way in ways}, "of", ROUNDS, "each")
    return bool(split)


run(main)
