# needs: kind=waits cores=2 seconds=13
"""A fencing cuts a writeback short. The kernel keeps its error for the file's next close, which then sends no flush, so an fcntl lock that was taken
after the fencing outlives it. Right: a close frees the process's locks, even if it fails."""
from holders import *
FILES = 200
def main():
    def later(work):                                             # in a process that has none of the files, whose closes would wait
        heard, told = os.pipe(); fork(lambda: os.read(heard, 1) and work())
        return lambda: os.write(told, b".")
    def fill_the_commit():
        filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY)
        while attempt(os.write, filler, bytes(1 << 20)) == 1 << 20: pass
    fill, fence = later(fill_the_commit), later(lambda: gw("fence", "node-0", "--config", DIR).returncode)
    for n in range(FILES): save(f"{M[0]}/{n}", b"a" * 4096)
    files = [os.open(f"{M[0]}/{n}", os.O_RDWR) for n in range(FILES)]
    def store():                                                 # in a process of its own, which dies with its stores
        libc.mmap.restype = ctypes.c_void_p; pages = [libc.mmap(None, 4096, 3, mmap.MAP_SHARED, file, ctypes.c_long(0)) for file in files]
        for file in files: os.close(file)                        # or the closes at its death would use the errors up
        for page in pages: ctypes.memset(page, 1, 1)
        idle("stored")
    fork(store), marker("stored")
    resume = stall_flushes(); fill(), time.sleep(2)
    for n, file in enumerate(files):                             # the daemon holds each writeback for a tenth of a second
        if n == 10: fence()
        libc.sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), 2), time.sleep(0.02)
    resume(), until(lambda: len(logged("joined", "node-0")) > 1 and not attempt(os.utime, M[0]), 90)
    def is_kept(n):
        file, rival = attempt(os.open, f"{M[0]}/{n}", os.O_RDWR), os.open(f"{M[1]}/{n}", os.O_RDWR)
        if isinstance(file, str) or attempt(os.lockf, file, os.F_LOCK, 0): return False
        libc.close(libc.dup(file)); answer = attempt(os.lockf, rival, os.F_TLOCK, 0); libc.close(file), libc.close(rival)
        return answer in ("EAGAIN", "EACCES")
    kept = sum(map(is_kept, range(FILES))); print(f"{kept} locks outlived a close")
    return kept
run(main)
