# needs: kind=waits cores=2 seconds=20
"""Node 1 moves a directory out of another, and node 0's kernel cannot follow, since a listing holds its lock on the old parent. A program there that works beneath the moved directory
then renames that old parent, whose name is cached, onto a directory in its working directory. It gets EINVAL. Right: success."""
from tools import *
def main():
    os.makedirs(M[1] + "/outer/inner/shot/empty"), os.mkdir(M[1] + "/elsewhere")
    shot, _ = [os.open(M[0] + "/outer/inner/" + path, os.O_RDONLY) for path in ("shot", "shot/empty")]
    outwait_timeouts()   # until the names have run out, so that no recall needs the lock
    threading.Timer(2, lock_folders([M[0] + "/outer"])).start()
    os.rename(M[1] + "/outer/inner", M[1] + "/elsewhere/inner")
    answer = attempt(lambda: os.rename(M[0] + "/outer", "empty", dst_dir_fd=shot)); print("the rename gave", answer or "success")
    return answer == "EINVAL"
del M[2:]
run(main)
