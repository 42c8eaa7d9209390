# needs: kind=busy cores=2 seconds=5
"""Calls that go by the kernel's size alone see the old one after another node's truncate has returned: FIONREAD, and an append's file position.
Right: they see the new one at once. Nor may two nodes that truncate together wait for each other."""
from tools import *
def main():
    cutter, appender = (os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:2])
    readers, wrong = [os.open(M[2] + "/log", os.O_RDONLY), os.open(M[3] + "/log", os.O_RDWR)], 0
    for size in range(0, 9000, 300):
        os.write(cutter, bytes(10000)), os.pread(readers[0], 100, 9000), os.ftruncate(cutter, size)
        wrong += sum(struct.unpack("i", fcntl.ioctl(file, 0x541b, bytes(4)))[0] != size for file in readers)
        os.write(appender, b"line"); wrong += os.lseek(appender, 0, os.SEEK_CUR) != size + 4
    def cut(file):
        for _ in range(100): os.ftruncate(file, 10000), os.ftruncate(file, 0)
    began = time.time(); assert [wait(child) for child in [fork(lambda: cut(file)) for file in (cutter, appender)]] == [0, 0]
    print(f"{wrong} of 90 answers were old, and 400 truncates on two nodes took {time.time() - began:.1f} s")
    assert time.time() - began < 60
    return wrong
run(main)
