# needs: kind=waits cores=2 seconds=4
"""An append of over 256 small segments through an io_uring is split, and another node's appends come between its pieces. Right: all that it reports as written lies together."""
from tools import *
def main():
    here, there = (os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2])
    def append(letter):
        ring, byte = Ring(), ctypes.create_string_buffer(bytes([letter]))
        segments = ctypes.create_string_buffer(struct.pack("QQ", ctypes.addressof(byte), 1) * 1024)
        ring.entry[:] = struct.pack("BBHiQQII", 2, 16, 0, here, 0, ctypes.addressof(segments), 1024, 0).ljust(64, b"\0"); ring.submit()
        return ring.result()
    def other():
        while True: os.write(there, b"\0")
    child = fork(other); until(lambda: os.fstat(here).st_size)
    written = {letter: append(letter) for letter in range(1, 31)}
    os.kill(child, signal.SIGKILL), wait(child); log = open(M[2] + "/log", "rb").read()
    torn = sum(log.rindex(letter) + 1 - log.index(letter) != length for letter, length in written.items()); print(torn, "of 30 appends were torn")
    return torn
run(main)
