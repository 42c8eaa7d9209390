# needs: kind=waits cores=2 seconds=3
"""Before Linux 6.18, a file that is open for writing cannot be mapped shared. Right: it can."""
from tools import *
def main():
    save(M[0] + "/frame", b"old"); answer = attempt(mmap.mmap, os.open(M[0] + "/frame", os.O_RDWR), 3); print("mmap gives", answer)
    return answer == "ENODEV"
seem_old()
del M[1:]
run(main)
