# needs: kind=busy cores=2 seconds=6
"""A program has AIO under way into private memory, and stores to more pages of a mapping than the daemon can retain. Any could be the pinned one.
Right: `msync` succeeds, since nothing is lost."""
from pins import *


def main():
    start_source()
    mapping, source = create("flooded"), os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT)
    threading.Thread(target=read_by_aio, args=(source, mmap.mmap(-1, 4096)), daemon=True).start()
    until(lambda: held_reads), flood(mapping)
    synced = syncs(mapping)
    reply(held_reads.pop(), NEW)
    assert open(f"{M[1]}/flooded", "rb").read()[MEGABYTE:] == b"f" * (SIZE - MEGABYTE)
    return not synced


run(main, "--node-memory", "64M")
