# needs: kind=busy cores=4 seconds=5
"""While one process punches a range, another stores to it through a mapping, and then loads an older value from the same word.
Right: each load gives the last store, or the punch's zeros."""
from tools import *

PAGE, SECONDS, PUNCH = 4096, 8, 3
WORDS = (0, PAGE + 3072, 3072, PAGE)                             # the second is outside the range


def store_and_load(mapping, end):
    words, last = memoryview(mapping).cast("q"), 0
    while time.time() < end:
        for offset in WORDS:
            if (seen := words[offset // 8]) not in (last, 0):
                print(f"the word at {offset} was {last}, and is {seen}")
                return 1
            words[offset // 8] = last + 1
        last += 1


def main():
    save(f"{M[0]}/file", bytes(2 * PAGE))
    file, end = os.open(f"{M[0]}/file", os.O_RDWR), time.time() + SECONDS
    mapping = mmap.mmap(file, 2 * PAGE)
    child, punches = fork(lambda: store_and_load(mapping, end)), 0
    while not (ended := os.waitpid(child, os.WNOHANG))[0]:
        assert libc.fallocate(file, PUNCH, ctypes.c_long(0), ctypes.c_long(PAGE + 2048)) == 0 or ctypes.get_errno() == errno.EBUSY
        punches += 1
    code = os.waitstatus_to_exitcode(ended[1])
    print(punches, "punches")
    assert code in (0, 1)
    return code == 1


run(main)
