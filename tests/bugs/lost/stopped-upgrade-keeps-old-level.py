# needs: kind=waits cores=2 seconds=5
"""A farm of release 0.6.0 that is upgraded by docs/deployment.md, with `down`, the new program and `up`, stays at level 15.
So it keeps every bug whose fix needs the next level.
Right: those steps are the whole upgrade (P340).
Cause: `up` did not raise the level of a view that it could read."""
from upgraded import *

unpack(), run(lambda: level() == 15)
