# needs: kind=busy cores=2 seconds=45
"""Node 1 has 7,200 small files open, and the store's own disk fills. Node 0 overwrites a byte of each. Each file's record of losses takes a block
that nobody has counted, until the store's reserve is gone. The node's commits then wait, and its calls give EIO. Right (P53): overwrites go on, or give ENOSPC.
With CONTROL=1 node 1 opens nothing."""
from tools import *
FILES, EACH = [f"/folder/{number}" for number in range(7200)], 900
def keep_open(names, done):
    for name in names: os.open(M[1] + name, os.O_RDONLY)
    os.write(done, b"!"), signal.pause()
def overwrite(path):
    file = os.open(path, os.O_WRONLY)
    try: os.pwrite(file, b"y", 0)
    finally: os.close(file)
def main():
    subprocess.run(["mount", "-o", "remount,size=256M", DIR + "/store"], check=True)   # The reserve stays a quarter of the first size.
    os.mkdir(M[0] + "/folder")
    for name in FILES:   # these all but fill the inode
        file = os.open(M[0] + name, os.O_CREAT | os.O_WRONLY); os.write(file, b"x" * 256), os.setxattr(file, "user.a", b"v" * 50), os.close(file)
    for first in [] if os.environ.get("CONTROL") else range(0, len(FILES), EACH):
        heard, done = os.pipe(); fork(lambda: keep_open(FILES[first:first + EACH], done)); os.close(done); assert os.read(heard, 1)
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY | os.O_DSYNC)
    while not isinstance(ended := attempt(os.write, filler, b"f" * (1 << 18)), str): pass
    assert ended == "ENOSPC", ended
    failure = next(((name, error) for name in FILES if (error := attempt(overwrite, M[0] + name))), (None, None))
    print("the first overwrite to fail:", *failure); assert failure[1] in (None, "ENOSPC", "EIO")
    return failure[1] == "EIO" and bool(logged("No space left on device", "store"))
del M[2:]
os.makedirs(DIR + "/store", 0o755), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M,mode=700", "none", DIR + "/store"], check=True)
run(main, "--size", "1G")
