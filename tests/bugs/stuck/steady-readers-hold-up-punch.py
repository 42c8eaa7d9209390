# needs: kind=busy cores=3 seconds=10
"""Sixteen programs keep reading a file through `O_RDONLY`, while another on their node punches all of it. The kernel's wipe goes on until it
finds the range empty, which it never does, and after 2.5 s the reads give `EIO`. Right: no read fails, and the punch ends."""
from tools import *
SIZE, PIECE = 64 << 20, 1 << 17
def main():
    path, is_over, longest = M[0] + "/cache", mmap.mmap(-1, 1), 0
    save(path, b""), os.truncate(path, SIZE)
    def read_from(at):
        file = os.open(path, os.O_RDONLY)
        while not is_over[0]:
            if attempt(os.pread, file, PIECE, at := (at + PIECE) % SIZE) == "EIO": return 1
    readers = [fork(lambda: read_from(number * SIZE // 16)) for number in range(16)]
    for access, mode in (os.O_WRONLY, 3), (os.O_RDWR, 3), (os.O_RDWR, 16):
        file = os.open(path, access); time.sleep(0.3); began = time.time()
        assert libc.fallocate(file, mode, ctypes.c_long(100), ctypes.c_long(SIZE - 200)) == 0
        longest = max(longest, time.time() - began); os.fsync(file), os.close(file)
    is_over[0] = 1; codes = [wait(reader) for reader in readers]
    assert set(codes) <= {0, 1}
    print(f"{sum(codes)} readers have had EIO. The longest call took {longest:.2f} s")
    return any(codes) or longest > 30
run(main)
