# needs: kind=waits cores=2 seconds=36
"""Nothing is wrong with the cluster, and its disk is 10 ms away. Two programs write and sync one file without a pause. Another of their user's threads asks about that file,
waits for 29 s for the lock of a pipe, and syncs the file. It looks like a call in a long queue, so calls give EIO. Right: none does."""
from watch import *
from slow_link import delay_store
import socket
USER, WRITERS = 54321, 2
failures, is_back = Figures(WRITERS + 1), Figures(1)
def write(who):
    file = os.open(M[0] + "/frame", os.O_WRONLY)
    while True: failures[who] += "EIO" in [attempt(os.pwrite, file, b"x", 0), attempt(os.fsync, file)]
def wait_elsewhere():
    file, (_reader, pipe), (source, feeder) = os.open(M[0] + "/frame", os.O_WRONLY), os.pipe(), socket.socketpair()
    threading.Thread(target=os.splice, args=[source.fileno(), pipe, 1]).start(), threading.Timer(33, feeder.send, [b"!"]).start()
    time.sleep(4), attempt(os.getxattr, file, "user.a"), os.write(pipe, b"!")
    failures[WRITERS] = attempt(os.fsync, file) == "EIO"; is_back[0] = True
def main():
    save(M[0] + "/frame", b"x"), os.chmod(M[0] + "/frame", 0o666), delay_store(0.01)
    writers = [fork(lambda: write(who), USER) for who in range(WRITERS)]
    fork(wait_elsewhere, USER); assert within(90, lambda: is_back[0])
    signal_all(writers, signal.SIGKILL); print("calls that gave EIO:", list(failures.values), *logged("failing a call")[:1])
    return any(failures.values)
del M[1:]
run(main)
