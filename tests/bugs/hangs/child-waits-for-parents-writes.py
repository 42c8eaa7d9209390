# needs: kind=waits cores=2 seconds=8
"""A job has written to a file that it keeps open, and starts a program while the store is paused. The child closes its copy of the descriptor, and so waits
for the disk. Right: the child runs at once, and the job's own `close` waits. So does that of a child which has written."""
from tools import *


def has_ended(child: int) -> bool:
    return "State:\tZ" in open(f"/proc/{child}/status").read()


def main() -> bool:
    frame, log = [os.open(f"{M[0]}/{name}", os.O_CREAT | os.O_RDWR) for name in ("frame", "log")]
    for file in frame, log: os.write(file, b"first"), os.fsync(file)
    os.kill(pid("store"), signal.SIGSTOP)
    os.write(frame, b"second")
    child = fork(lambda: os.execv("/bin/true", ["true"]))
    with contextlib.suppress(TimeoutError): until(lambda: has_ended(child), 15)
    if not has_ended(child): return True

    writer = fork(lambda: (os.write(log, b"second"), os.close(log), None)[-1]); time.sleep(1)
    assert not has_ended(writer), "a writer's close did not wait"
    began = time.monotonic(); fork(lambda: time.sleep(1) or os.kill(pid("store"), signal.SIGCONT))
    os.close(frame); assert time.monotonic() - began >= 1, "the job's close did not wait"
    assert wait(writer) == 0
    return False


del M[1:]
run(main, "--size", "1G")
