# needs: kind=busy cores=4 seconds=30
"""On a device that only an agent fences, a format stands still just before its first write. The operator formats again from another machine, and a node syncs a file.
The first format wakes, and writes its empty volume over that. Right: the first format fails, and the file stays."""
from shared_device import *
ELSEWHERE = "--config", DIR + "/1.toml"
woken, held, started = threading.Event(), threading.Event(), []
def hold(thread, arguments, answer): held.set(), woken.wait(), answer()
def begin():                                                     # in a thread of its own, so that the filter is for this one child
    intercept(209, hold), started.append(subprocess.Popen([BIN, "format", "--force", *CONFIG]))   # io_submit
def leave_all():
    while nodes: node = nodes.pop(); node.terminate(); assert node.wait() == 0
def files():
    return int(re.search(r"(\d+) files", gw("fsck", *ELSEWHERE).stdout)[1])
leave_all(); starter = threading.Thread(target=begin); starter.start(), starter.join(); assert held.wait(60)
second = gw("format", "--force", *ELSEWHERE); assert second.returncode == 0, second.stderr
nodes.append(daemon("again", "mount", M[0], "--name=node-1", *ELSEWHERE)); until(lambda: os.path.ismount(M[0]))
save(M[0] + "/frame", b"synced"), leave_all(); assert files() == 1
woken.set(), started[0].wait(60)
verdict(files() == 0)
