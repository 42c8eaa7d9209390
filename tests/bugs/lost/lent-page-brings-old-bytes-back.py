# needs: kind=busy cores=4 seconds=18
"""While one process punches a range, another stores to it through a mapping, and then loads an older value from the same word.
Right: each load gives the last store, or the punch's zeros. A storer that never rests has nearly every punch refused, so a second one comes and goes."""
from tools import *
import random

PAGE, SECONDS, PUNCH = 4096, 8, 3
WORDS = (0, PAGE + 3072, 3072, PAGE)                             # the second is outside the range


def store_and_load(mapping, end, rests):
    words, last = memoryview(mapping).cast("q"), 0
    while time.time() < end:
        for offset in WORDS:
            if (seen := words[offset // 8]) not in (last, 0):
                print(f"the word at {offset} was {last}, and is {seen}")
                return 1
            words[offset // 8] = last + 1
        last += 1
        if rests and last % 50 == 0: time.sleep(random.uniform(0, 0.01))


def race(rests):
    save(path := f"{M[0]}/file-{rests}", bytes(2 * PAGE))
    file, end = os.open(path, os.O_RDWR), time.time() + SECONDS
    mapping = mmap.mmap(file, 2 * PAGE)
    child, punches, refused = fork(lambda: store_and_load(mapping, end, rests)), 0, 0
    while not (ended := os.waitpid(child, os.WNOHANG))[0]:
        if libc.fallocate(file, PUNCH, ctypes.c_long(0), ctypes.c_long(PAGE + 2048)): assert ctypes.get_errno() == errno.EBUSY; refused += 1
        punches += 1
    code = os.waitstatus_to_exitcode(ended[1])
    print(punches, "punches, of which", refused, "were refused")
    assert code in (0, 1) and (code or not rests or refused < punches)
    return code == 1


run(lambda: race(False) or race(True))
