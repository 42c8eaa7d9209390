# needs: kind=waits cores=2 seconds=15
"""An append that is made while its node is fenced leaves the file position at 2^62, and the next write makes a file of 4 EiB.
Right: the append fails, or leaves the position at the file's end. No call makes a file of 2^62 bytes, and one byte less is allowed."""
from tools import *
FAR = 1 << 62
def main():
    table, sparse = (os.open(M[1] + name, os.O_RDWR | os.O_CREAT) for name in ("/table", "/sparse"))
    os.write(table, b"one\n"), os.fsync(table)
    far = [attempt(os.pwrite, sparse, b"x", FAR), attempt(os.pwrite, sparse, b"x", FAR - 1), attempt(os.ftruncate, sparse, FAR), attempt(os.posix_fallocate, sparse, FAR - 1, 1)]
    os.ftruncate(sparse, 0), os.pwrite(sparse, b"x", FAR - 2)
    assert os.stat(M[0] + "/sparse").st_size == FAR - 1
    os.fsync(sparse), os.close(sparse)
    os.kill(pid("node-1"), signal.SIGSTOP), until(lambda: logged("fencing done"))
    appender = fork(lambda: print("the append gave", attempt(os.pwritev, table, [b"two\n"], -1, os.RWF_APPEND)))
    time.sleep(0.5), os.kill(pid("node-1"), signal.SIGCONT)
    assert wait(appender) == 0
    position = os.lseek(table, 0, os.SEEK_CUR)
    attempt(os.write, table, b"end\n")
    size = os.stat(M[0] + "/table").st_size
    print(f"calls at 2^62 gave {far}; the position is {position}, and the size {size}")
    return far != ["EFBIG"] * 4 or position > 8 or size > 12
run(main)
