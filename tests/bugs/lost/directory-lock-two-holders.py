# needs: kind=waits cores=2 seconds=4
"""Two nodes both get an exclusive `flock` on one directory. Right: one holder at a time."""
from tools import *
def main():
    os.mkdir(M[0] + "/shot")
    refusals = [attempt(fcntl.flock, os.open(top + "/shot", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB) for top in M[:2]]
    print("the two locks are", [refusal or "granted" for refusal in refusals])
    return not any(refusals)
run(main)
