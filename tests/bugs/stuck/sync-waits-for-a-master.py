# needs: kind=waits cores=2 seconds=15
"""Every master is killed, and a node syncs a file whose lock it has. A build whose committer waited for the masters' notes wrote nothing more.
Right: only the sync waits. Another file's `close` commits, any one master ends the wait, and nobody is fenced."""
from going_back import *
def main():
    files = [os.open(f"{M[0]}/{name}", os.O_CREAT | os.O_WRONLY) for name in ("synced", "closed")]
    for file in files: os.write(file, b"old"), os.fsync(file)
    kill_together(MASTERS)
    outcomes = []
    def sync():
        # A sync may run out of time on a slow machine. The next has the same to do.
        os.pwrite(files[0], b"new", 0), until(lambda: attempt(os.fsync, files[0]) is None, 120), outcomes.append("synced")
    (syncer := threading.Thread(target=sync, daemon=True)).start(), time.sleep(1)
    os.pwrite(files[1], b"new", 0); print("close gave", closed := attempt(os.close, files[1]))
    assert not outcomes
    gw("up", DIR, "--only", "master-1").check_returncode(), syncer.join(150)
    assert not logged("incarnation is over")
    return closed is not None or not outcomes
run(main, "--size", "1G")
