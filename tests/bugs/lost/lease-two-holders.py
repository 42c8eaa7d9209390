# needs: kind=waits cores=2 seconds=4
"""Two nodes both get a write lease (F_SETLEASE) on one file, which tells each that nobody else has it open. Right: at most one does."""
from tools import *
def main():
    save(M[2] + "/scene", b"scene"), signal.signal(signal.SIGIO, signal.SIG_IGN)
    answers = [attempt(fcntl.fcntl, os.open(top + "/scene", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK) for top in M[:2]]
    print("the two leases are", [answer or "granted" for answer in answers])
    return answers == [0, 0]
run(main)
