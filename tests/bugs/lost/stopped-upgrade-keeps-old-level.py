# needs: kind=waits cores=2 seconds=5
"""A farm of release 0.5.0 that is upgraded by docs/deployment.md, with `down`, the new program and `up`, stays at level 14.
So it keeps every bug whose fix needs level 15, such as the stale read of frozen-machine-stale-mapping.
Right: those steps are the whole upgrade (P340).
Cause: neither `up` nor `upgrade` raises the level of a view that it can read, and those steps do not name `raise-level`. This script runs it if they do.
With CONTROL=1 it runs it anyway."""
from upgraded import *


def main():
    steps = open(CHECKOUT + "/docs/deployment.md").read().split("\nOn one machine, run `glockworks down")[1].split("\n\n")[0]
    if "raise-level" in steps or os.environ.get("CONTROL"): gw("raise-level", "--config", DIR).check_returncode()
    return level() == 14


unpack(), run(main)
