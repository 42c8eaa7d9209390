# needs: kind=busy cores=4 seconds=20
"""Two nodes keep storing to each page of a mapping, and take a moment to give one up. A third node's write gathers the pages' locks one by one, and keeps
the first for over 5 s, though it never waits a second for any. It is fenced for that. Right: a node that is getting on is not fenced."""
from tools import *

PAGES, MOMENT = 48, 0.15


def keep_storing(node):
    mapping = mmap.mmap(os.open(f"{M[node]}/frame", os.O_RDWR), 0)
    start = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    mapping.madvise(mmap.MADV_RANDOM)
    def store(page):
        while True:
            libc.memset(ctypes.c_void_p(start + page * 4096), node + 1, 1), time.sleep(0.01)
    for page in range(PAGES):
        threading.Thread(target=store, args=(page,)).start()
    signal.pause()


def main():
    stop("node-0"), stop("node-1"), intercept_recalls(lambda answer: threading.Timer(MOMENT, answer).start())
    assert gw("up", DIR).returncode == 0
    save(f"{M[2]}/frame", bytes(PAGES * 4096))
    writer = os.open(f"{M[2]}/frame", os.O_WRONLY)
    for node in (0, 1):
        fork(lambda: keep_storing(node))
    time.sleep(3)                                                # until the file is locked by the page
    began = time.monotonic()
    print("the write gave", attempt(os.pwrite, writer, bytes(PAGES * 4096), 0), f"after {time.monotonic() - began:.1f} s")
    print(*logged("marked dead")[:1], sep="\n")
    return logged("marked dead")


del M[3:]
run(main)
