# needs: kind=waits cores=2 seconds=4
"""Two nodes both get an exclusive `flock` on one directory, which each has opened as `opendir` does. Right: one holder at a time."""
from tools import *
def main():
    os.mkdir(M[0] + "/shot")
    files = [os.open(top + "/shot", os.O_RDONLY | os.O_DIRECTORY | os.O_NONBLOCK) for top in M]
    refusals = [attempt(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) for file in files]
    print("the two locks are", [refusal or "granted" for refusal in refusals])
    return not any(refusals)
del M[2:]
run(main, "--size", "1G")
