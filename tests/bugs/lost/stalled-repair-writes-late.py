# needs: kind=waits cores=2 seconds=15
"""A repair stands still after its first writes. Everything then says "a repair has not finished; run `fsck --repair`", so the operator does that, and the
farm works on. The first repair woke while the volume was unmounted, wrote its old plan over the new files, and said "Repaired."
Right: the first repair fails, and synced files stay."""
from stalled_tool import *
def main():
    os.mkdir(M[0] + "/shots"); save(M[0] + "/shots/old", b"old"); sector = os.stat(M[0] + "/shots").st_ino % 2**41
    leave_only_the_store(); flip(sector * 512 + 100)
    return loses_later_files("fsck", "--config", DIR, "--repair", "--yes")
del M[1:]
run(main, "--size", "1G")
