# needs: kind=waits cores=2 seconds=4
"""A page is pinned by a call that no search can find, while a flood of other stores makes the daemon let go of pages.
Right: the store is kept, or `msync` fails."""
from pins import *


def main():
    start_source()
    synced, page = pinned("unseen", read_unseen, flood)
    return synced and page != KEPT


run(main, "--node-memory", "64M")
