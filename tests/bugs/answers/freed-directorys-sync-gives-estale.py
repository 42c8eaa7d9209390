# needs: kind=waits cores=1 seconds=20
"""A node is paused until it is fenced. Another node removes a directory that is open there. After the node has rejoined, `fsync` of that descriptor gives ESTALE.
Right: success, as for any removed directory, or EIO, as its calls on attributes give (P19, P27).
Cause: `explain_freed` (crates/mount/src/names/retries.rs) gives EIO for an open directory only if `Call::is_about_attributes`, which leaves FSYNCDIR out.
With CONTROL=1 the node is not paused."""
from tools import *
def main():
    os.mkdir(M[1] + "/shot"); folder = os.open(M[0] + "/shot", os.O_RDONLY); os.fsync(folder)
    if not os.environ.get("CONTROL"): os.kill(pid("node-0"), signal.SIGSTOP), until(lambda: logged("fencing done"))
    os.rmdir(M[1] + "/shot"), time.sleep(3), os.kill(pid("node-0"), signal.SIGCONT), until(lambda: attempt(os.listdir, M[0]) == [])
    print(answers := {call.__name__: attempt(call, folder) for call in (os.fsync, os.fdatasync)})
    assert set(answers.values()) <= {None, "EIO", "ESTALE", "ENOENT"}
    return "ESTALE" in answers.values() or "ENOENT" in answers.values()
del M[2:]
run(main, "--size", "1G")
