# needs: kind=waits cores=2 seconds=10
"""A job writes a temporary file and, before its close would commit that, renames it over the last good frame. Its node is fenced before the rename, which waits, and succeeds once the
node has joined again. The write is lost, so the frame is now empty, and no call has failed. Right (P201): the rename fails, or the frame is whole.
With CRASH=1 the daemon is killed and started again. With CONTROL=1 the node is only paused."""
from tools import *
OLD, NEW = b"old" * 4000, b"new" * 4000
def main():
    save(M[1] + "/frame", OLD)
    written, tell = os.pipe()
    def write():   # In a child, since each program that this script starts would close the file.
        file = os.open(M[0] + "/frame.tmp", os.O_CREAT | os.O_WRONLY)
        os.stat(M[1] + "/frame.tmp")   # Any commit would do, such as the one that comes within seconds.
        assert os.write(file, NEW) == len(NEW); os.write(tell, b"."), time.sleep(400)
    fork(write), os.read(written, 1)
    daemon = pid("node-0")
    if os.environ.get("CRASH"):
        os.kill(daemon, signal.SIGKILL), until(lambda: logged("fencing done", "node-1")), gw("up", DIR).check_returncode()
    else:
        os.kill(daemon, signal.SIGSTOP)
        if not os.environ.get("CONTROL"): gw("fence", "node-0", "--config", DIR).check_returncode()
        os.kill(daemon, signal.SIGCONT)
    error = attempt(os.rename, M[0] + "/frame.tmp", M[0] + "/frame")
    with open(M[1] + "/frame", "rb") as frame: data = frame.read()
    print("the rename gave", error, "and the frame has", len(data), "bytes"); assert error in (None, "EIO")
    return data not in (OLD, NEW)
del M[2:]
run(main, "--size", "1G")
