# needs: kind=waits cores=3 seconds=15
"""A job appends records of 1 MiB by `io_submit`, two in each batch. Its node crashes, and the file keeps only the first piece of the last. Right (P24): whole or absent."""
from batched_appends import *

crash_beside_batches_of(2)
