# needs: kind=waits cores=2 seconds=4
"""After another node's rename of a directory has returned, `getcwd` in it still gives the old path for a moment, if its own node is renaming directories too.
Right: it gives the new one."""
from tools import *
def main():
    os.mkdir(M[0] + "/0"), os.mkdir(M[1] + "/other-0"), os.chdir(M[0] + "/0"); old, _known = 0, os.open(M[1] + "/other-0", os.O_RDONLY)
    def rename_too():
        for n in range(1 << 30): os.rename(f"{M[0]}/other-{n}", f"{M[0]}/other-{n + 1}")
    # The argument `alone` leaves out this node's own renames, to show what they add. No gain was measured. It is off because they are the
    # case under test. Give it when looking for the cause. journal/bugs/getcwd-lags-behind-rename.md covers the bug.
    others = [] if "alone" in sys.argv else [fork(rename_too)]
    for n in range(50):
        os.rename(f"{M[1]}/{n}", f"{M[1]}/{n + 1}"); old += attempt(os.getcwd) == f"{M[0]}/{n}"
        os.stat(f"{M[0]}/{n + 1}"), time.sleep(0.02)
    signal_all(others, signal.SIGKILL); print(old, "of 50 paths were old")
    return old
run(main)
