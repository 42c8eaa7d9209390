# needs: kind=waits cores=2 seconds=8
"""A user's writes wait for a paused node, and use up that user's 256 MiB. An append of many segments then lands whole, but its second piece is refused, so it
reports 255 bytes. A job that goes on from there has its record twice. Right (P401): the count is what has landed."""
from watch import *
from concurrent.futures import ThreadPoolExecutor

FILES, SEGMENTS = 280, [b"a"] * 256 + [b"b" * 1_000_000]
IS_OPEN, IS_PAUSED, HAS_APPENDED, IS_FALSE = range(4)


def main() -> bool:
    os.chmod(M[0], 0o777)
    figures, other = Figures(4), pid("node-1")

    def job() -> None:
        files = [os.open(f"{M[0]}/{number}", os.O_CREAT | os.O_WRONLY) for number in range(FILES)]
        log, frame = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND), bytes(1_000_000)
        os.write(log, bytes(2 << 20)), os.ftruncate(log, 0), os.fsync(log)
        figures[IS_OPEN] = 1
        until(lambda: figures[IS_PAUSED], 120)
        with ThreadPoolExecutor(FILES) as pool:
            for file in files:
                pool.submit(attempt, os.write, file, frame)
            time.sleep(1)
            count = attempt(os.writev, log, SEGMENTS)
            figures[HAS_APPENDED] = 1
        size = os.fstat(log).st_size
        print(f"the append gave {count}, and the log has {size} bytes")
        figures[IS_FALSE] = size != (0 if count == "ENOMEM" else count)

    child = fork(job, 1000)
    until(lambda: figures[IS_OPEN], 120)
    for number in range(FILES):
        os.utime(f"{M[1]}/{number}")
    os.kill(other, signal.SIGSTOP)
    figures[IS_PAUSED] = 1
    until(lambda: figures[HAS_APPENDED], 120), os.kill(other, signal.SIGCONT)
    assert not wait(child)
    return bool(figures[IS_FALSE])


use_nodes(2)
run(main, "--size", "2G")
