# needs: kind=waits cores=2 seconds=21
"""Node 0 renames a directory, and its reply waits for node 2, whose kernel cannot follow. Node 1 meanwhile removes the directory under its new name.
After that `rmdir` has returned, `getcwd` on node 0 gives a path again for a moment. Right: it gives ENOENT from then on."""
from watch import *
ROUNDS = 16
is_removed, is_over, revived = Figures(1), Figures(1), Figures(1)
def ask():
    buffer = ctypes.create_string_buffer(4096)
    while not is_over[0]:
        if is_removed[0] and libc.syscall(79, buffer, 4096) >= 0: revived[0] += 1; return   # getcwd, without the library's second try
def main():
    for n in range(ROUNDS): os.makedirs(f"{M[0]}/parent/old-{n}")
    _known = [os.open(f"{M[2]}/parent/old-{n}", os.O_RDONLY) for n in range(ROUNDS)]
    outwait_timeouts(); unlock = lock_folders([M[2] + "/parent"])   # once the names have run out, so that no recall needs the lock
    for n in range(ROUNDS):
        old, new = f"/parent/old-{n}", f"/parent/new-{n}"
        os.chdir(M[0] + old); is_removed[0] = is_over[0] = False; began = time.monotonic()
        asker, mover = fork(ask), fork(lambda: os.rename(M[0] + old, M[0] + new))
        while (answer := attempt(os.rmdir, M[1] + new)) == "ENOENT": assert time.monotonic() < began + 40
        is_removed[0] = time.monotonic() < began + 1             # what is left after a wait of a second is an open bug
        assert answer is None and wait(mover) == 0
        time.sleep(0.02); is_over[0] = True; wait(asker)
    unlock(); print(f"the path came back in {revived[0]:.0f} of {ROUNDS} rounds")
    return revived[0]
use_nodes(3)
run(main)
