# needs: kind=waits cores=2 seconds=2
"""The daemon finds no `stack` in `/proc`, as on a kernel without CONFIG_STACKTRACE. If it mounts, some calls give false errors. Right: it refuses, and says why."""
from unfit import *
del M[1:]
run(lambda: mounts_after(lambda: hide(b"stack"), "CONFIG_STACKTRACE"))
