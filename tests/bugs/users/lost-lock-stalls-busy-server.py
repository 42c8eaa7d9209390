# needs: kind=waits cores=2 seconds=13
"""One user's idle program has a lock on a file of its own when the node is fenced. Another user's server, with many descriptors and threads, has no lock.
Each of its threads appends to a file once a second. The daemon reads all of the server's descriptors for each thread each second, and the writes stall or give EIO.
Right: the server is not affected. Arguments: descriptors, threads, and `control` for no lock."""
from tools import *
import resource
FILES, THREADS = map(int, sys.argv[1:3] or (10000, 400))
def hold():
    file = os.open(M[0] + "/lock", os.O_CREAT | os.O_RDWR)
    # The argument `control` leaves the trigger out, to check the script itself. No gain was measured. It is off because the bug cannot then show.
    # Give it if a failure looks like the script's own fault. journal/bugs/lost-lock-stalls-busy-server.md covers the bug.
    if "control" not in sys.argv: fcntl.flock(file, fcntl.LOCK_SH)
    save(M[0] + "/held", b""); time.sleep(999)
def serve():
    idle, waits, errors, end = [os.eventfd(0) for _ in range(FILES)], [], [], time.time() + 8
    def work(file):
        while time.time() < end:
            began = time.time(); outcome = attempt(os.write, file, b"x"); waits.append(time.time() - began)
            if outcome != 1: errors.append(outcome)
            time.sleep(1)
    threads = [threading.Thread(target=work, args=(os.open(f"{M[0]}/{n}", os.O_WRONLY | os.O_APPEND),)) for n in range(THREADS)]
    [it.start() for it in threads], [it.join() for it in threads]
    print(len(waits), "writes, the longest", round(max(waits), 2), "s;", len(errors), "errors", set(errors))
    return 77 if errors or max(waits) > 10 else 0
def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000)); os.chmod(M[1], 0o777)
    for n in range(THREADS): os.close(os.open(f"{M[0]}/{n}", os.O_CREAT, 0o666))
    os.fsync(os.open(M[0], os.O_RDONLY)); fork(hold, 1001); until(lambda: os.path.exists(M[1] + "/held")); os.listdir(M[1])
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    end = wait(fork(serve, 1002)); assert end in (0, 77)
    return end == 77
run(main)
