# needs: kind=busy cores=4 seconds=70
"""On Ceph, a node that opens the image while `grow` enlarges it can miss that, and then never mounts. It logs nothing, and waits until the image next changes.

Here one packet of the mounting node's is a quarter of a second late, as after a pause or a loss.
Right: `grow` enlarges a mounted volume, and a new node can mount at any time (P115, P116).
It takes a mount, and one short stall. With CONTROL=1 the same stall and growth come a few requests earlier in the opening of the image.
The cluster has no TLS only so that the script can tell the requests apart."""
from tools import *
POINT, SENDMSG, WATCH, FIRST_READ = "/dev/shm/second", 46, struct.pack("<H", 0x220f), b"get_object_prefix"


def message(thread: int, header: int) -> bytes:
    parts, count = struct.unpack("QQ", memory_of(thread, header + 16, 16))
    return b"".join(memory_of(thread, *part) for part in struct.iter_unpack("QQ", memory_of(thread, parts, 16 * count)))


def mount_beside_growth(orders: int, answers: int) -> None:
    """Starts node-1. One request of its first opening of the image waits while the volume grows."""
    def judge(thread, arguments, answer):
        sent = attempt(message, thread, arguments[1])
        if isinstance(sent, bytes) and b"rbd_header." in sent and not stalled and (FIRST_READ in sent if os.environ.get("CONTROL") else is_new_watch(sent)):
            stalled.append(True), os.write(orders, b"!"), os.read(answers, 1)
        answer()
    # After the operation's code come its flags, cookie and version, and then 3 for a new watch.
    is_new_watch, stalled = lambda sent: any(sent[found.start() + 22:][:1] == b"\3" for found in re.finditer(re.escape(WATCH), sent)), []
    intercept(SENDMSG, judge)
    subprocess.run([BIN, "mount", POINT, "--name", "node-1", "--address", "127.9.9.9", "--config", DIR], stderr=open(DIR + "/log/late.log", "w"))


def main() -> bool:
    os.mkdir(POINT)
    (ordered, orders), (answers, answered) = os.pipe(), os.pipe()
    mounter = fork(lambda: mount_beside_growth(orders, answers))
    os.read(ordered, 1); began, done = time.time(), gw("grow", "--size", "2G", "--config", DIR); os.write(answered, b"!")
    done.check_returncode(), print(f"a request has waited {time.time() - began:.1f} s:", done.stdout.strip())
    with contextlib.suppress(TimeoutError): until(lambda: os.path.ismount(POINT), 45)
    if os.path.ismount(POINT): return False
    print("after 45 s the node has not mounted, and its log has:", *logged("", "late")); assert os.waitpid(mounter, os.WNOHANG) == (0, 0)
    gw("snapshot", "create", "any", "--config", DIR).check_returncode(), until(lambda: os.path.ismount(POINT)), print("it mounts once a snapshot has been taken")
    return True


del M[1:]
run(main, "--size", "1G", "--disk", "ceph", "--no-tls")
