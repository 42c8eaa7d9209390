# needs: kind=waits cores=2 seconds=2
"""A user reads large files and closes them, and the daemon keeps one of root's `inotify` watches for each. Right: the user cannot add to root's watches at will.
The script counts them, since using them all up would harm the machine's other programs."""
from watch import *
FILES, USER, SIZE = 16, 54321, 20 << 20
def read_files():
    for number in range(FILES):
        with open(f"{M[0]}/shared/{number}", "w+b") as file:
            file.truncate(SIZE); mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ).close()
def watches():
    return sum(attempt(lambda: open(path).read()).count("inotify wd:") for path in glob.glob(f"/proc/{pid('node-0')}/fdinfo/*"))
def main():
    os.mkdir(M[0] + "/shared"); before = watches()
    assert wait(fork(read_files, USER)) == 0
    is_shown = within(3, lambda: watches() >= before + FILES)
    print(f"{FILES} files took {watches() - before} watches")
    return is_shown
use_nodes(1)
run(main)
