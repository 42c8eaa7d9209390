# needs: kind=waits cores=2 seconds=8
"""etcd is put back to a backup from before `raise-level`, while the masters are stopped. The farm is then at level 15 again.
So it has every bug whose fix needs the next level.
Right: a raise cannot be undone (P252).
Cause: only the view has the level.
With CONTROL=1 etcd is emptied instead."""
from upgraded import *


def main():
    assert level() == 15
    gw("raise-level", "--config", DIR).check_returncode(), gw("down", DIR).check_returncode(), shutil.rmtree(DIR + "/etcd-0")
    if not os.environ.get("CONTROL"): unpack("etcd-0")
    keep_level(), start()
    return level() == 15


unpack(), keep_level(), run(main)
