# needs: kind=waits cores=2 seconds=15
"""A file stays hot for as long as it is seldom used, and no open of a hot file was recorded. So the manual's purge deleted an old log that had just been read.
Right: it lists only the log that nobody has read."""
from long_ago import *

OFFSET, LOGS = "/dev/shm/clock", {"read", "unread"}


def set_clock(offset: str) -> None:
    save(OFFSET + ".new", offset.encode()), os.rename(OFFSET + ".new", OFFSET)


def heat(name: str) -> None:
    logs = [os.open(f"{mount}/{name}", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for mount in M]
    for log in logs * 20:
        os.write(log, b"line\n")
    for log in logs:
        os.fsync(log), os.close(log)


def clock_is_right(mount: str) -> bool:
    os.utime(mount)
    return os.stat(mount).st_mtime > time.time() - 3600


def main() -> bool:
    for name in LOGS:
        heat(name)
    set_clock("+0")
    until(lambda: all(map(clock_is_right, M)))
    assert unused() == LOGS
    assert open(M[1] + "/read").readline() == "line\n"
    with contextlib.suppress(TimeoutError):
        until(lambda: unused() == {"unread"})
    print("listed as unused for 90 days:", sorted(unused()))
    return unused() != {"unread"}


del M[3:]
set_clock(CLOCK.pop("FAKETIME"))
start_long_ago("--size", "1G", FAKETIME_TIMESTAMP_FILE=OFFSET, FAKETIME_CACHE_DURATION="1")
verdict(main())
