# needs: kind=waits cores=2 seconds=21
"""On a device that only an agent fences, a format stands still at one of its writes. The operator formats again from another machine, and a node syncs a file.
The first format woke, and wrote its empty volume over that. Right: before its first write, the first format fails, and the file stays. After it, the second format,
a repair and a mount are refused and name the first, until it has ended or the operator says so."""
from shared_device import *
ELSEWHERE = "--config", DIR + "/1.toml"
def format_that_stands_still(is_due):
    woken, held, started = threading.Event(), threading.Event(), []
    def hold(thread, arguments, answer):
        if is_due(): held.set(), woken.wait()
        answer()
    def begin():                                                 # in a thread of its own, so that the filter is for this one child
        intercept(209, hold), started.append(subprocess.Popen([BIN, "format", "--force", *CONFIG]))   # io_submit
    starter = threading.Thread(target=begin); starter.start(), starter.join(); assert held.wait(60)
    return started[0], woken.set
def leave_all():
    while nodes: node = nodes.pop(); node.terminate(); assert node.wait() == 0
def files():
    return int(re.search(r"(\d+) files", gw("fsck", *ELSEWHERE).stdout)[1])
def mounts_and_saves():
    nodes.append(node := daemon("again", "mount", M[0], "--name=node-1", *ELSEWHERE)); until(lambda: os.path.ismount(M[0]) or node.poll())
    if node.poll(): return not nodes.pop()
    save(M[0] + "/frame", b"synced"), leave_all(); assert files() == 1
    return True
disk = os.open(DISK, os.O_RDONLY)
leave_all(); first, wake = format_that_stands_still(lambda: True)
second = gw("format", "--force", *ELSEWHERE); assert second.returncode == 0, second.stderr
assert mounts_and_saves()
wake(), first.wait(60)
if files() == 0: verdict(True)
assert first.returncode

# Its checks are behind it, and its next write is the first to the volume.
has_claimed = lambda: os.pread(disk, 4, (16 << 20) - 4096) == b"GWtc"
first, wake = format_that_stands_still(has_claimed)
for words in ("format", "--force"), ("fsck", "--repair", "--yes"):
    if (rival := gw(*words, *ELSEWHERE)).returncode == 0: verdict(True)
    assert f"process {first.pid} on" in rival.stderr and "--fence-crashed" in rival.stderr, rival.stderr
if mounts_and_saves(): verdict(True)
assert logged(f"process {first.pid} on", "again") and f"process {first.pid} on" in gw("fsck", *ELSEWHERE).stderr
first.kill(), wake(), first.wait()
assert gw("fsck", "--repair", "--yes", "--fence-crashed", *ELSEWHERE).returncode == 0 and files() == 1 and mounts_and_saves()

first, wake = format_that_stands_still(has_claimed); first.kill(), wake(), first.wait()
assert gw("format", "--force", "--fence-crashed", *ELSEWHERE).returncode == 0 and files() == 0 and mounts_and_saves()
verdict(False)
