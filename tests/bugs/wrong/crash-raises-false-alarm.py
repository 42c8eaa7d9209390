# needs: kind=busy cores=4 seconds=3
"""A program has synced its file, and still has it open for reading and writing when the node crashes and is started again.
Nothing is lost, but the next `syncfs` gives EIO. Right: it succeeds."""
from tools import *
def main():
    file = os.open(M[0] + "/frame", os.O_CREAT | os.O_RDWR); os.write(file, b"synced"); assert libc.syncfs(file) == 0
    os.kill(pid("node-0"), signal.SIGKILL); until(lambda: logged("member removed", "master")); start()
    assert open(M[0] + "/frame", "rb").read() == b"synced"
    failed = libc.syncfs(os.open(M[0], os.O_RDONLY)) != 0; assert not failed or ctypes.get_errno() == errno.EIO
    return failed
del M[2:]
run(main, "--size", "1G")
