# needs: kind=busy cores=4 seconds=30
"""A process comes to a page at a random moment of a punch, waits for its zeros, and stores to it.
Right: the store is kept, or the punch is refused, or the next `fsync` fails. No `fsync` fails unless the punch dropped a dirty page."""
from raced_punch import *
def main():
    wrong, early = race()
    return wrong > early
run(main)
