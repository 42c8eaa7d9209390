# needs: kind=busy cores=4 seconds=14
"""Each close, sync or truncate of a mapped file has the daemon compare all of the pages that it has retained. One user makes many at once.
Right: the daemon goes on renewing its lease, and serving other users."""
from tools import *

PAGES, CLOSERS, SECONDS = 8000, 400, 10


def close_again_and_again():
    file = os.open(f"{M[0]}/mapped", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, PAGES * 4096)
    mapping, end = mmap.mmap(file, 0), time.time() + SECONDS
    mapping.write(b"x" * len(mapping)), mapping.flush()

    def closer():
        while time.time() < end:
            attempt(os.close, os.dup(file))

    threads = [threading.Thread(target=closer) for _ in range(CLOSERS)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]


def main():
    os.chmod(M[0], 0o777)
    user, end, longest, errors = fork(close_again_and_again, 1000), time.time() + SECONDS, 0, set()
    while time.time() < end:
        began = time.time()
        errors.add(attempt(save, f"{M[0]}/bystander", b"x"))
        longest = max(longest, time.time() - began)
        time.sleep(0.1)
    troubles = logged("fenced") + logged("serving calls again")
    print(f"longest save {longest:.1f} s", errors - {None}, troubles[:2])
    return longest > 5 or errors != {None} or bool(troubles)


run(main, "--node-memory", "1G")
