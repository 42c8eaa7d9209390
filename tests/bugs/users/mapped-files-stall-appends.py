# needs: kind=busy cores=4 seconds=16
"""A user with many threads keeps storing to mappings of many files, and writing to the same pages. If each recall searches those threads for pins, the searches
fill the pool that also watches readers, and another user's appends wait until they fail. Right: no call of that user fails, or takes 5 s."""
from tools import *

USER, IDLE_THREADS, FILES, SECONDS, LONGEST_CALL = 54321, 3000, 400, 8, 5


def store_and_write(number, started):
    file = os.open(f"{M[0]}/{number}", os.O_RDWR | os.O_CREAT)
    os.write(file, bytes(4096))
    mapping = mmap.mmap(file, 4096)
    start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
    started.wait()
    while True:
        libc.memset(start, 1, 1), os.pwrite(file, b"x", 9)


def flood(ready):
    started = threading.Barrier(FILES + 1)
    for _ in range(IDLE_THREADS):
        threading.Thread(target=libc.pause).start()
    for number in range(FILES):
        threading.Thread(target=store_and_write, args=(number, started)).start()
    started.wait(), os.write(ready, b"!"), signal.pause()


def main():
    os.chmod(M[0], 0o777), save(f"{M[1]}/log", bytes(100))
    reader, appender = os.open(f"{M[0]}/log", os.O_RDONLY), os.open(f"{M[1]}/log", os.O_WRONLY | os.O_APPEND)
    is_ready, ready = os.pipe()
    user = fork(lambda: flood(ready), USER)
    os.close(ready)
    assert os.read(is_ready, 1)
    calls = [(os.pread, reader, 4096, 0), (os.write, appender, bytes(100)), (os.pread, reader, 4096, 0), (os.ftruncate, appender, 50)]
    end, longest, errors = time.monotonic() + SECONDS, 0, []
    while time.monotonic() < end:
        for call in calls:
            began, outcome = time.monotonic(), attempt(*call)
            longest, errors = max(longest, time.monotonic() - began), errors + [outcome] * isinstance(outcome, str)
    os.kill(user, signal.SIGKILL), wait(user)
    print(f"the longest call took {longest:.1f} s; errors:", errors)
    return errors or longest > LONGEST_CALL


del M[2:]
run(main)
