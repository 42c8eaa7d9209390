# needs: kind=waits cores=2 seconds=40
"""The disk's flushes stall for 34 s while punches are between their two halves, and programs store to the pages at their edges.
The writeback of such a page waits for the punch, and so does the next store to it, for as long as the outage lasts.
Right: each store ends within 30 s, and so does another node's call on the file, and nobody is fenced for keeping its lock."""
from tools import *
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
FILES, OUTAGE = 16, 34
def main():
    is_over = mmap.mmap(-1, 1)
    def is_late(what, call):
        began = time.time(); attempt(call); took = time.time() - began
        if took > 30: print(f"{what} took {took:.1f} s")
        return int(took > 30)
    def start(number):
        save(f"{M[0]}/{number}", b"a" * 8192); file = os.open(f"{M[0]}/{number}", os.O_RDWR)
        def punch():
            while not is_over[0]: libc.fallocate(file, 3, 100, 200)
        def store():
            view, late = mmap.mmap(file, 8192), 0
            while not is_over[0]: late |= is_late("a store", lambda: view.__setitem__(10, 1))
            return late
        def look():
            until(lambda: is_over[0]); return is_late("another node's stat", lambda: os.stat(f"{M[1]}/{number}"))
        return [fork(work) for work in (punch, store, look)]
    children = [child for number in range(FILES) for child in start(number)]
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY); time.sleep(1)
    def fill():                                                  # a punch waits only once the next commit is full
        while not is_over[0]: attempt(os.write, filler, bytes(1 << 20))
    resume = stall_flushes(); children.append(fork(fill))
    time.sleep(2); is_over[0] = 1; time.sleep(OUTAGE - 2); resume()
    codes = [wait(child) for child in children]; assert set(codes) <= {0, 1, -signal.SIGBUS}, codes
    print(*(fenced := logged("member marked dead")), sep="\n")
    return 1 in codes or fenced
run(main)
