# needs: kind=waits cores=2 seconds=4
"""An append of over 1 MiB is split, and another node's appends come between its pieces. Right: all that one `write` reports as written lies together."""
from tools import *
def main():
    here, there = (os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2])
    def other():
        while True: os.write(there, b".")
    child = fork(other); time.sleep(0.2)
    written = {bytes([letter]): os.write(here, bytes([letter]) * (3 << 20)) for letter in b"abcdefghijklmnop"}
    os.kill(child, signal.SIGKILL), wait(child); log = open(M[2] + "/log", "rb").read()
    torn = sum(log.rindex(letter) + 1 - log.index(letter) != length for letter, length in written.items()); print(torn, "of 16 appends were torn")
    return torn
run(main)
