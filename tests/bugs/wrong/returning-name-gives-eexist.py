# needs: kind=waits cores=2 seconds=4
"""Node 1 moves two files in and out by turns, so that they are never in place together. On node 0, a user who may not write to their directories renames one to the
other with RENAME_NOREPLACE, and each of its node's reads comes just as that file is in. It got EEXIST. Right: ENOENT if the source is away, EACCES if it is not, or EIO."""
from tools import *
READERS, MOMENT = {"a": 2, "b": 3}, 0.1
def hold_back(name):
    """Queues the file's return behind a paused reader of its directory. Node 0's next read queues behind that. Returns what lets both go on."""
    os.listdir(f"{M[READERS[name]]}/{name}"); reader = pid(f"node-{READERS[name]}"); os.kill(reader, signal.SIGSTOP)
    mover = threading.Thread(target=attempt, args=(os.rename, f"{M[1]}/{name}/away", f"{M[1]}/{name}/here")); mover.start(); time.sleep(MOMENT)
    return lambda: (os.kill(reader, signal.SIGCONT), mover.join(), time.sleep(MOMENT))
def main():
    for name in READERS: os.mkdir(f"{M[1]}/{name}", 0o755), save(f"{M[1]}/{name}/away", b"")
    source, target = [os.open(f"{M[0]}/{name}", os.O_RDONLY) for name in READERS]
    releases = {name: hold_back(name) for name in READERS}
    renamer = fork(lambda: libc.renameat2(source, b"here", target, b"here", 1) and ctypes.get_errno(), 1000); time.sleep(MOMENT)
    for name in "ab" * 50:
        releases[name]()
        if ended := os.waitid(os.P_PID, renamer, os.WEXITED | os.WNOHANG): break
        if attempt(os.rename, f"{M[1]}/{name}/here", f"{M[1]}/{name}/away"): break
        releases[name] = hold_back(name)
    assert ended, "the rename outlasted the moves"
    print("the rename gave", errno.errorcode.get(ended.si_status))
    assert ended.si_status in (errno.EEXIST, errno.ENOENT, errno.EACCES, errno.EIO)
    return ended.si_status == errno.EEXIST
run(main, "--hot-policy", "bounce")
