# needs: kind=waits cores=4 seconds=20
"""Node 1 moves a directory out of another. Node 0's kernel cannot follow for 4 s, since a listing holds its lock on the old parent. A program there that works beneath the moved
directory then moves that old parent into its working directory. It gets EINVAL, as for a directory that is moved into itself. Right: success."""
from tools import *
def main():
    os.makedirs(M[1] + "/outer/inner/work"), os.mkdir(M[1] + "/elsewhere")
    work = os.open(M[0] + "/outer/inner/work", os.O_RDONLY); outwait_timeouts()   # until the names have run out, so that no recall needs the lock
    threading.Timer(4, lock_folders([M[0] + "/outer"])).start()
    os.rename(M[1] + "/outer/inner", M[1] + "/elsewhere/inner")
    answer = attempt(lambda: os.rename(M[0] + "/outer", "outer", dst_dir_fd=work)); print("the rename gave", answer or "success")
    assert answer in (None, "EINVAL")
    return answer
del M[2:]
run(main)
