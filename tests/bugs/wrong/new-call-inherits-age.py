# needs: kind=waits cores=2 seconds=35
"""One user's read waits 2.8 s for a paused node, and succeeds. Just after that, another user starts to read another file, whose holder is paused
for 23.5 s (etcd is down, so it is not fenced). That read inherits the first one's age, and gets EIO after about 22 s. Right: it has its own 25 s."""
from tools import *
# `control` leaves a longer gap between the reads. It gains nothing else, and is off because it hides the bug.
# Pass it to rule out the rig. See journal/bugs/early-eio-in-outage.md.
GAP = 1.5 if "control" in sys.argv else 0.05


def read(path, user):
    def work():
        began = time.time(); answer = attempt(lambda: open(path).read())
        print(f"user {user} reads {answer} after {time.time() - began:.1f} s")
        assert answer in ("frame", "EIO")
        return answer == "EIO"
    return fork(work, user)


def main():
    for node, folder in (0, "/a"), (2, "/b"):
        os.mkdir(M[node] + folder), save(M[node] + folder + "/f", b"frame")
    os.listdir(M[1]), os.kill(pid("etcd-0"), signal.SIGKILL), os.kill(pid("node-0"), signal.SIGSTOP)
    first = read(M[1] + "/a/f", 1000); time.sleep(2.8)
    os.kill(pid("node-0"), signal.SIGCONT); assert wait(first) == 0
    time.sleep(GAP); os.kill(pid("node-2"), signal.SIGSTOP)
    second = read(M[1] + "/b/f", 1001); time.sleep(23.5)
    os.kill(pid("node-2"), signal.SIGCONT); failed = wait(second)
    assert failed in (0, 1)
    return failed


run(main)
