"""Logs that two nodes append to, and that programs on the first follow by `sendfile`."""
from watch import *
LOGS, OTHER_CALLERS = 32, 1000


def repeat(step, pause: float) -> None:
    def work() -> None:
        while True: attempt(step), time.sleep(pause)
    threading.Thread(target=work, daemon=True).start()


def follow(path: str, pause: float, found: Figures, is_symptom) -> None:
    log, sink, offset = os.open(path, os.O_RDONLY), os.memfd_create("sink"), [0]
    def step() -> None:
        os.lseek(sink, 0, os.SEEK_SET); sent = os.pread(sink, os.sendfile(sink, log, offset[0], 1 << 16), 0)
        if b"\0" in sent:
            os.write(1, f"{path}: at {offset[0]}, sendfile gave {len(sent)} bytes, of which {sent.count(0)} are zeros\n".encode())
            if is_symptom(offset[0], sent): found[0] = 1
        offset[0] += len(sent.rstrip(b"\0"))
    repeat(step, pause)


def make_logs() -> None:
    for number in range(LOGS): save(f"{M[1]}/log-{number}", b"y" * 5000)


def use_logs(pause: float, is_symptom) -> Figures:
    """Its figure becomes 1 once a follower has had zeros for which `is_symptom(offset, bytes)` holds."""
    found = Figures(1)
    def use_log(path: str, followers: int) -> None:
        log = os.open(path, os.O_WRONLY | os.O_APPEND); repeat(lambda: os.write(log, b"y" * 32), pause)
        for _ in range(followers): follow(path, pause, found, is_symptom)
        time.sleep(400)
    def call_now_and_then() -> None:
        for _ in range(OTHER_CALLERS): repeat(lambda: os.statvfs(M[0]), 2)
        time.sleep(400)
    for number in range(LOGS): fork(lambda: use_log(f"{M[0]}/log-{number}", 2)), fork(lambda: use_log(f"{M[1]}/log-{number}", 0))
    fork(call_now_and_then)
    return found
