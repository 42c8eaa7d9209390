# needs: kind=waits cores=2 seconds=10
"""Node 1 appends a line to a hot log, and dies together with the log's host. A third node's `fsync` gives 0, and the line is gone.
Right (P48): the line is there, or that `fsync` fails. It does not fail for a log whose line had been synced, nor for one whose appender lives."""
from tools import *
def main():
    def hot_log(name, appender):
        save(f"{M[3]}/{name}", b"first\n"); files = [os.open(f"{top}/{name}", os.O_WRONLY | os.O_APPEND) for top in M[:3]]
        for file in files * 4: os.utime(file)
        os.fchmod(files[2], 0o600), os.utime(files[0])   # the first to come back after a `chmod` is the host
        kept = files.pop(appender)
        for file in files: os.utime(file), os.close(file)
        for _ in range(3): os.write(kept, b"early\n"), os.fsync(kept)
        return kept
    logs = {name: hot_log(name, appender) for name, appender in (("synced", 1), ("kept", 2), ("lost", 1))}
    for line in b"line\n", b"line\n", b"last\n": os.write(logs["synced"], line)
    os.fsync(logs["synced"])
    for line in b"line\n", b"line\n", b"last\n": os.write(logs["kept"], line), os.write(logs["lost"], line)
    signal_all([pid("node-0"), pid("node-1")], signal.SIGKILL)
    collectors = {name: open(f"{M[3]}/{name}", "rb") for name in logs}
    found = {name: (attempt(os.fsync, file), file.read().endswith(b"last\n")) for name, file in collectors.items()}
    print("the error, and whether the line is there:", found)
    assert found["synced"] == found["kept"] == (None, True)
    return found["lost"] == (None, False)
run(main, "--size", "1G")
