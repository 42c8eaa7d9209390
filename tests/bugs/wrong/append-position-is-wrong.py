# needs: kind=waits cores=2 seconds=4
"""After an append that follows another node's, the file position is not at the end of what was written. Right: as on Linux, it is."""
from tools import *
def main():
    files, wrong = [os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2]], 0
    for n in range(100):
        os.write(files[n % 2], b"0123456789"); wrong += os.lseek(files[n % 2], 0, os.SEEK_CUR) != 10 * (n + 1)
    print(wrong, "of 100 positions were wrong")
    return wrong
run(main)
