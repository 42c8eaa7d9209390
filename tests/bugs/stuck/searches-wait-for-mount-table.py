# needs: kind=busy cores=4 seconds=8
"""The table of mounts cannot be read. A filter holds the daemon here, as the kernel's lock would while a starved program was starting a container.
Every search of the machine's threads waited for it, and so did write-backs that needed the room. Right: a flood of stores is synced."""
from pins import *
import select
OPENAT, AT_FDCWD, TABLE = 257, -100, b"self/mountinfo"
def main():
    is_locked, held = threading.Event(), []
    def judge(thread, arguments, answer):
        held.append(answer) if is_locked.is_set() and attempt(memory_of, thread, arguments[1], len(TABLE)) == TABLE else answer()
    def store():
        mapping = create("frame"); flood(mapping)
        return libc.msync(ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(SIZE), 4)   # MS_SYNC
    stop("node-0"), intercept(OPENAT, judge, AT_FDCWD); assert gw("up", DIR).returncode == 0
    is_locked.set(); program = fork(store)                       # a child, so that this process can serve the filter meanwhile
    ended = select.select([os.pidfd_open(program)], [], [], 60)[0]
    print(f"with {len(held)} reads of the table held, the sync", "ended" if ended else "did not end")
    is_locked.clear(), [answer() for answer in held]
    return wait(program) != 0 or not ended
del M[1:]
run(main, "--node-memory", "64M")
