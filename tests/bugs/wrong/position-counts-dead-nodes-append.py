# needs: kind=waits cores=2 seconds=10
"""A log's only writer is killed before it has synced. A survivor appends at once, and its position counts the lost bytes.
Right: the position is the end of what was written."""
from tools import *
del M[2:]


def main() -> bool:
    writer, survivor = [os.open(top + "/log", os.O_CREAT | os.O_RDWR | os.O_APPEND) for top in M]
    os.fsync(survivor), os.write(writer, b"never synced\n")
    os.kill(pid("node-0"), signal.SIGKILL)
    os.write(survivor, b"survivor\n")
    position, end = os.lseek(survivor, 0, os.SEEK_CUR), len(open(M[1] + "/log", "rb").read())
    print(f"the position is {position}, and the line ends at {end}")
    return position != end


run(main, "--size", "1G")
