# needs: kind=waits cores=2 seconds=3
"""Node 1 puts a user's own file in the place of root's, and only then makes the directory sticky. That user's rename on node 0, which had
found root's file and was waiting to look its new name up, gives EPERM. Right: it succeeds, as it would before, between or after those two."""
from tools import *
USER = 54321
def main():
    os.mkdir(M[1] + "/from", 0o777), os.mkdir(M[1] + "/to", 0o777)
    save(M[1] + "/from/name", b"root's"), save(M[1] + "/from/own", b"the user's"), os.chown(M[1] + "/from/own", USER, USER)
    here, target, there = [os.open(path, os.O_RDONLY) for path in (M[0] + "/from", M[0] + "/to", M[1] + "/from")]
    for number in range(20): os.mknod(f"{M[2 + number % 2]}/to/{number}")    # one of those two nodes becomes its host
    attempt(lambda: os.stat("other", dir_fd=target)), os.fstat(here)
    def rename():
        answer = attempt(lambda: os.rename("name", "new", src_dir_fd=here, dst_dir_fd=target)); assert answer in (None, "EPERM"), answer
        return int(bool(answer))
    hosts = [pid("node-2"), pid("node-3")]
    signal_all(hosts, signal.SIGSTOP); child = fork(rename, USER); time.sleep(0.2)
    os.rename("own", "name", src_dir_fd=there, dst_dir_fd=there)
    # The chmod takes effect at once, but returns only when every node has heard of it.
    threading.Timer(0.3, signal_all, (hosts, signal.SIGCONT)).start(); os.chmod(there, 0o1777)
    code = wait(child); assert code in (0, 1)
    print("the rename gave", "EPERM" if code else "success")
    return code
run(main)
