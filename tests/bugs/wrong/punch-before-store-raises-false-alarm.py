# needs: kind=busy cores=4 seconds=30
"""A punch drops a page that a fault has made dirty, before the store itself has run. The store faults again, and is kept. Right: `fsync` succeeds."""
from raced_punch import *
run(lambda: race()[1])
