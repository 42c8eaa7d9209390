# needs: kind=waits cores=2 seconds=12
"""A daemon is frozen and fenced, and its supervisor cannot drop a page of one file. A filter holds the notification here, as a thread that had the page locked would.
No file's end was hidden, so `sendfile` on another file said "end of file" after another node's append and fsync. Right: it waits or fails."""
from proofs import *
import select
def main():
    save(M[1] + "/log", b"one\n"), save(M[1] + "/scene", b"."); is_locked, held, (heard, told) = threading.Event(), [], os.pipe()
    stop("node-0"), intercept_recalls(lambda answer: held.append(answer) if is_locked.is_set() else answer()); assert gw("up", DIR).returncode == 0
    log, scene, out = os.open(M[0] + "/log", os.O_RDONLY), os.open(M[0] + "/scene", os.O_RDONLY), os.memfd_create("out")
    # The argument `own` tries the file whose own page is held. No gain was measured. It is off because that is a test of its own,
    # locked-page-keeps-old-end.py, which gives it. journal/bugs/locked-page-keeps-old-end.md covers the bug.
    assert os.pread(log if "own" in sys.argv else scene, 1, 0) and os.sendfile(out, log, 4, 100) == 0   # only that file has a page to drop
    is_locked.set(), os.kill(pid("node-0"), signal.SIGSTOP), until(lambda: held)
    writer = os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND)
    # Not by `status`: its process would wait to close our files, while this one could not answer the filter.
    change = Change(lambda: (os.write(writer, b"two\n"), os.fsync(writer)), is_waiting=lambda: logged("locks wait for proof"))
    threading.Thread(target=lambda: os.write(told, str(attempt(os.sendfile, out, log, 4, 100)).encode()), daemon=True).start()
    seen = os.read(heard, 20).decode() if select.select([heard], [], [], 2)[0] else "nothing"
    print("another node's fsynced append has returned:", is_appended := change.is_done, "; sendfile at the old end gives", seen)
    is_locked.clear(), [answer() for answer in held], os.kill(pid("node-0"), signal.SIGKILL), change.must_end()
    return seen == "0" and (is_appended or "own" not in sys.argv)
run(main)
