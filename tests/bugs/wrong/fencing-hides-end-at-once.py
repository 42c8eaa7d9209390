# needs: kind=waits cores=2 seconds=18
"""A running node is fenced while it has a lease. Its supervisor drops the attributes of its open files, and hides their ends in the same moment. A `stat` that is
under way then gives a size of 2^62. That is rare, so this measures the time between the two. Right: such a `stat` has 125 ms to end."""
from tools import *
import multiprocessing
EMPTY_PATH, DONT_SYNC = 0x1000, 0x4000
def kernels_size(file):
    found = ctypes.create_string_buffer(256); assert libc.statx(file, b"", EMPTY_PATH | DONT_SYNC, 0, found) == 0
    return struct.unpack_from("Q", found, 40)[0]
def trial(node):
    log, last_answered = os.open(M[node] + "/log", os.O_RDONLY), multiprocessing.RawValue("d")
    def ask():
        while True: began = time.monotonic(); os.fstat(log); last_answered.value = began; time.sleep(0.002)
    def end_asker(): os.kill(asker, signal.SIGKILL), wait(asker)   # or it would write to the next trial's value, which gets this one's memory
    asker = fork(ask); until(lambda: last_answered.value); before_hiding = last_answered.value
    fence = subprocess.Popen([BIN, "fence", f"node-{node}", "--config", DIR], stdout=subprocess.DEVNULL)
    while (latest := last_answered.value) and kernels_size(log) < 1 << 62:
        if fence.poll() is not None: end_asker(); return print("the hidden end came and went unseen")
        before_hiding = latest; time.sleep(0.0005)
    gap = time.monotonic() - before_hiding                       # a delay of this script can only make it longer
    print(f"the end was hidden {gap * 1000:.0f} ms after the last stat"); fence.wait(), end_asker()
    return gap < 0.1
def main():
    save(M[3] + "/log", b"line\n")
    return any([trial(node) for node in range(3)])
run(main)
