# needs: kind=busy cores=4 seconds=30
"""On Ceph, a node that mounts while a snapshot is being taken can miss that snapshot, and then writes into it, until the next snapshot is taken or deleted.

`snapshot create` has confirmed it. But a synced file that the node overwrites afterwards has the new bytes in the snapshot too, or gives EIO there, and one that it deletes is gone from it.
That goes for each object of 4 MiB that it is the first to write to. Backups from that snapshot have the same, and `fsck --snapshot` may be clean.
Here one packet of the mounting node's is a quarter of a second late, as after a pause or a loss.
Right: a confirmed snapshot has all that was synced, passes `fsck --snapshot`, and never changes (P170).
It takes a mount, and one short stall. By reading, a rejoining after a fencing will do too. With CONTROL=1 the same stall and snapshot come a few requests earlier in the opening of the image.
The cluster has no TLS only so that the script can tell the requests apart."""
from tools import *
POINT, VIEW, OLD, NEW, SENDMSG = "/dev/shm/second", "/dev/shm/view", b"old " * 4096, b"new " * 4096, 46
WATCH, FIRST_READ = struct.pack("<H", 0x220f), b"get_object_prefix"


def message(thread: int, header: int) -> bytes:
    parts, count = struct.unpack("QQ", memory_of(thread, header + 16, 16))
    return b"".join(memory_of(thread, *part) for part in struct.iter_unpack("QQ", memory_of(thread, parts, 16 * count)))


def mount_beside_snapshots(orders: int, answers: int) -> None:
    """Starts node-1. Each time that it opens the image before it has joined, one request waits while a snapshot is taken."""
    def judge(thread, arguments, answer):
        sent = attempt(message, thread, arguments[1])
        if isinstance(sent, bytes) and b"rbd_header." in sent and not logged("joined", "late"):
            if FIRST_READ in sent if os.environ.get("CONTROL") else is_new_watch(sent): os.write(orders, b"!"), os.read(answers, 1)
        answer()
    # After the operation's code come its flags, cookie and version, and then 3 for a new watch.
    is_new_watch = lambda sent: any(sent[found.start() + 22:][:1] == b"\3" for found in re.finditer(re.escape(WATCH), sent))
    intercept(SENDMSG, judge)
    subprocess.run([BIN, "mount", POINT, "--name", "node-1", "--address", "127.9.9.9", "--config", DIR], stderr=open(DIR + "/log/late.log", "w"))


def main() -> bool:
    os.mkdir(POINT), os.mkdir(VIEW), save(M[0] + "/plate", OLD), save(M[0] + "/scene", OLD), stop("node-0")
    # Started anew, it has no lock on those files. So it will not be the first to write to their objects.
    gw("up", DIR, "--only", "node-0").check_returncode(), until(lambda: os.path.ismount(M[0]))
    until(lambda: gw("snapshot", "create", "earlier", "--config", DIR).returncode == 0, 90)
    (ordered, orders), (answers, answered), taken = os.pipe(), os.pipe(), []
    fork(lambda: mount_beside_snapshots(orders, answers))
    def take() -> None:
        while os.read(ordered, 1):
            began, done = time.time(), gw("snapshot", "create", name := f"s{len(taken)}", "--config", DIR)
            print(f"a request waits {time.time() - began:.1f} s:", (done.stdout + done.stderr).strip()), done.returncode or taken.append(name), os.write(answered, b"!")
    threading.Thread(target=take, daemon=True).start()
    until(lambda: os.path.ismount(POINT), 60), time.sleep(3); assert taken

    save(POINT + "/plate", NEW), os.unlink(POINT + "/scene"), libc.umount2(POINT.encode(), 0), until(lambda: logged(" left ", "late"))
    check = gw("fsck", "--snapshot", taken[-1], "--config", DIR); print(check.stdout.strip()[-400:])
    gw("snapshot", "mount", taken[-1], VIEW, "--config", DIR).check_returncode()
    found = {name: attempt(lambda: open(f"{VIEW}/{name}", "rb").read()) for name in ("plate", "scene")}
    print("the snapshot has", {name: it[:8] for name, it in found.items()})
    return found != {"plate": OLD, "scene": OLD}


del M[1:]
run(main, "--size", "1G", "--disk", "ceph", "--no-tls")
