# needs: kind=busy cores=2 seconds=30
"""On a shared device with small journals, a node overwrites a file and appends to a log. It is killed as soon as the new bytes land in place.
Right: the other node reads both with no error, and each byte is old or new. A short overwrite keeps its checksums, and a scrub gives a long one its own again."""
import random, rig
exec(open(rig.__file__.replace("rig.py", "shared_device.py")).read().replace('write_agent("false")', 'write_agent("true")'))
from tools import attempt, save

SHORT, LINE = 30_000, b"a line\n"


def overwrite(name: str, length: int) -> None:
    frame, log = os.open(M[0] + name, os.O_WRONLY), os.open(M[0] + "/log", os.O_WRONLY | os.O_APPEND)
    attempt(lambda: (os.write(log, LINE * 9), os.write(frame, b"n" * length), os.fsync(frame)))


def looks_damaged_after_crash(name: str, length: int) -> bool:
    old = random.randbytes(length + 4096)
    save(M[0] + name, old)
    address = max(start + data.rindex(old[:4096]) for start, data in snapshot() if old[:4096] in data)
    disk, writer = os.open(DISK, os.O_RDONLY), fork(lambda: overwrite(name, length))
    while os.pread(disk, 8, address) == old[:8]:
        pass
    nodes[0].kill(), nodes[0].wait(), os.kill(writer, signal.SIGKILL), wait(writer)

    frame, log = (attempt(lambda: open(M[1] + it, "rb").read()) for it in (name, "/log"))
    if "EIO" in (frame, log):
        return True
    assert frame[length:] == old[length:] and all(found == was or found == ord("n") for found, was in zip(frame, old))
    assert log == LINE * (len(log) // len(LINE))
    scrub = gw("scrub", M[1])
    print(length, scrub.stdout)
    assert scrub.returncode == 0 and (length > SHORT or "Gave checksums" not in scrub.stdout)
    nodes[0] = daemon("node-0", "mount", M[0], "--name=node-0", "--config", f"{DIR}/0.toml")
    until(lambda: isinstance(attempt(os.stat, M[0] + "/log"), os.stat_result))
    return False


save(M[0] + "/log", LINE * 99)
verdict(any(looks_damaged_after_crash(f"/frame-{number}", length) for number, length in enumerate([SHORT, 2 << 20, SHORT, 6 << 20])))
