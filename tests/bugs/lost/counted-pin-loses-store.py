# needs: kind=waits cores=2 seconds=12
"""A page is pinned for nine seconds, by a call that no search can find. Only the kernel's count of all pins shows it.
Right: the store is kept."""
from pins import *


def main():
    start_source()
    synced, page = pinned("unseen", read_unseen, lambda _: time.sleep(9))
    assert synced
    return page != KEPT


run(main)
