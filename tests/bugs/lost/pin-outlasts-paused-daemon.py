# needs: kind=waits cores=2 seconds=9
"""The daemon pauses while a page is pinned. The supervisor takes the page's write-back and retains nothing, and the store lands after the daemon is back.
Right: the store is kept, or `msync` fails."""
from pins import *


def main():
    start_source()
    return pinned_through_a_pause("paused", ends_in_the_pause=False)


run(main)
