# needs: kind=waits cores=2 seconds=32
"""Appends to a log fail in an outage, after a reader's kernel has been told of one. That node then appends alone, and its position counts the failed bytes.
Right: the position is the end of what was written, or the call fails."""
from failed_appends import *


def append_until_it_works(file: int) -> bytes:
    """Each line differs, since one that fails may land. There is no pause, since the size is soon taken back."""
    number, end = 0, time.time() + 60
    while attempt(os.write, file, line := b"[%d]" % number) != len(line):
        number += 1; assert time.time() < end
    return line


def main() -> bool:
    files = open_hot_log()
    readers = [os.open(top + "/log", os.O_RDONLY) for top in M]
    with failed_appends(files):
        file = files[max(range(len(files)), key=lambda node: kernels_size(readers[node]))]
    line = append_until_it_works(file)
    position, end = os.lseek(file, 0, os.SEEK_CUR), read_log_when_settled().index(line) + len(line)
    print(f"the position is {position}, and the line ends at {end}")
    return position != end


run(main)
