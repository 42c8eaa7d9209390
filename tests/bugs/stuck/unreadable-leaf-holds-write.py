# needs: kind=waits cores=2 seconds=15
"""The disk cannot read the block that maps the middle of a hot frame. A write there is sent to the host again and again until its deadline, and its node's stores queue behind it.
Right (P75): it gives `EIO` at its first try, and the painters of the frame's start go on."""
from bad_block import *

PAGES, UNLUCKY, MARK = 2000, 1000, b"the unlucky page"


def paint(node: int) -> None:
    view = mmap.mmap(os.open(M[node] + "/frame", os.O_RDWR), 4096)
    while True:
        view[node] = (view[node] + 1) % 256
        view.flush(), time.sleep(0.02)


def main() -> bool:
    frame = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY)
    for page in range(0, PAGES, 2):
        os.pwrite(frame, (MARK if page == UNLUCKY else b"").ljust(4096, b"."), page * 4096)
    os.close(frame), leave_only_the_store()
    block = struct.pack("<Q", max(addresses_of(MARK)) // 4096)
    start_store_with_bad_block(max(node for node in addresses_of(b"GWtn") if block in peek(node, 4096))), start()
    painters = [fork(lambda: paint(node)) for node in range(2)]
    viewer = os.open(M[0] + "/frame", os.O_RDONLY)
    until(lambda: min(os.pread(viewer, 2, 0)) > 60)

    answers = [attempt(os.pwrite, os.open(mount + "/frame", os.O_WRONLY), b"x", UNLUCKY * 4096) for mount in M]
    timeouts = logged("a call has failed", "node-0") + logged("a call has failed", "node-1")
    print("the writes gave", answers, *timeouts, *logged("marked dead", "master"))
    assert answers == ["EIO"] * 2
    return bool(timeouts or logged("marked dead", "master") or any(os.waitpid(it, os.WNOHANG)[0] for it in painters))


del M[2:]
run(main, "--size", "1G")
