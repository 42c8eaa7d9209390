"""A page leaves the cache during a read into it by AIO, for which the daemon does not wait. Once the read has ended, another node still
reads the old bytes, or its write of the same bytes makes `msync` fail. Right: it sees the store at once, a later write wins, and there is no error."""
from pins import *


def main():
    start_source()
    stale = pinned("read", read_by_aio, sync=False)[1] != KEPT
    synced, page = pinned("written", read_by_aio, afterwards=lambda: write_elsewhere("written", 0))
    assert page.startswith(b"mine")
    print("stale:", stale, "msync succeeded:", synced)
    return stale or not synced


run(main)
