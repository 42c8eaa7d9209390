"""Spot checks of promises that need no history: spots.py GLOCKWORKS CONFIG NODES MOUNT OTHER_MOUNT

Each gets one new folder, as two nodes see it. Prints a line of JSON for each: the promise's number, and what is wrong, if anything.
"""
import contextlib
import errno
import fcntl
import json
import os
import select
import signal
import struct
import subprocess as sp
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path

Spot = Callable[[Path, Path], None]
SPOTS: dict[int, Spot] = {}
RANGE = struct.Struct("hhqqi4x")


def promise(number: int) -> Callable[[Spot], Spot]:
    return lambda check: SPOTS.setdefault(number, check)


def expect(found: object, wanted: object) -> None:
    assert found == wanted, f"{found!r:.300} in place of {wanted!r:.300}"


def error_of(call: Callable[..., object], *arguments: object) -> int | None:
    try:
        call(*arguments)
    except OSError as error:
        return error.errno
    return None


def command(*words: str) -> sp.CompletedProcess[str]:
    return sp.run([sys.argv[1], *words, "--config", sys.argv[2]], capture_output=True, text=True)


@contextlib.contextmanager
def opened(path: Path, flags: int = os.O_RDWR | os.O_CREAT) -> Iterator[int]:
    file = os.open(path, flags, 0o666)
    try:
        yield file
    finally:
        os.close(file)


@contextlib.contextmanager
def locker(path: Path, first: int, second: int) -> Iterator[sp.Popen[bytes]]:
    """A process that has one byte locked, and waits for another once its input is closed. It then prints the error, or 0."""
    script = f"""if True:
        import fcntl, signal, sys
        def interrupt(*_): raise OSError({errno.EINTR}, "")
        signal.signal(signal.SIGUSR1, interrupt)
        file = open({str(path)!r}, "a")
        fcntl.lockf(file, fcntl.LOCK_EX, 1, {first}); print(flush=True); sys.stdin.read()
        try: fcntl.lockf(file, fcntl.LOCK_EX, 1, {second}); print(0)
        except OSError as error: print(error.errno)"""
    with sp.Popen([sys.executable, "-Sc", script], stdin=sp.PIPE, stdout=sp.PIPE) as process:
        try:
            assert process.stdout and process.stdout.readline()
            yield process
        finally:
            process.kill()


def begin_waiting(process: sp.Popen[bytes]) -> None:
    assert process.stdin
    process.stdin.close()
    time.sleep(.2)


def outcome(process: sp.Popen[bytes]) -> int:
    assert process.stdout and select.select([process.stdout], [], [], 10)[0], "it still waits after 10 s"
    return int(process.stdout.readline())


@promise(31)
def a_signal_ends_a_wait(here: Path, there: Path) -> None:
    with locker(here / "file", 0, 1), locker(there / "file", 1, 0) as waiter:
        begin_waiting(waiter)
        while "fuse" not in Path(f"/proc/{waiter.pid}/stack").read_text():
            time.sleep(.02)
        waiter.send_signal(signal.SIGUSR1)
        expect(outcome(waiter), errno.EINTR)


@promise(281)
def a_deadlock_is_found(here: Path, there: Path) -> None:
    with locker(here / "file", 0, 1) as one, locker(there / "file", 1, 0) as other:
        begin_waiting(one)
        begin_waiting(other)
        expect({outcome(one), outcome(other)}, {0, errno.EDEADLK})


@promise(282)
def own_locks_are_found(here: Path, _: Path) -> None:
    with opened(here / "file") as file:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, RANGE.pack(fcntl.F_WRLCK, 0, 5, 7, 0))
        found = RANGE.unpack(fcntl.fcntl(file, fcntl.F_OFD_GETLK, RANGE.pack(fcntl.F_UNLCK, 0, 0, 0, 0)))
        expect(found[:4], (fcntl.F_WRLCK, 0, 5, 7))


@promise(58)
def the_longest_names(here: Path, there: Path) -> None:
    name, target, value = "n" * 255, "t" * 4095, os.urandom(65536)
    (here / name).touch()
    os.setxattr(here / name, "user.long", value)
    os.symlink(target, here / "link")
    expect((os.getxattr(there / name, "user.long"), os.readlink(there / "link")), (value, target))
    expect(error_of((here / f"{name}n").touch), errno.ENAMETOOLONG)


@promise(67)
def daily_access_times_and_no_devices(here: Path, there: Path) -> None:
    (here / "file").write_text("data")
    os.utime(here / "file", (1, 2))
    os.close(os.open(there / "file", os.O_RDONLY | os.O_NOATIME))
    expect([(folder / "file").stat().st_atime for folder in (here, there)], [1, 1])
    began = time.time()
    (there / "file").read_text()
    while (there / "file").stat().st_atime == 1 and time.time() < began + 30:
        time.sleep(0.05)
    assert (there / "file").stat().st_atime >= began - 1
    expect(~os.statvfs(there).f_flag & (os.ST_NOSUID | os.ST_NODEV), 0)
    assert error_of(os.setxattr, here / "file", "security.capability", struct.pack("5I", 2 << 24, 1, 0, 0, 0))


@promise(95)
def a_write_clears_set_id(here: Path, there: Path) -> None:
    (here / "file").touch()
    (here / "file").chmod(0o6777)
    sp.run(["sh", "-c", "echo >>file"], cwd=there, user=1000, group=1000, extra_groups=[], check=True)
    expect((here / "file").stat().st_mode & 0o7777, 0o777)
    (here / "file").chmod(0o6777)
    os.chown(there / "file", -1, -1)
    expect((here / "file").stat().st_mode & 0o7777, 0o777)


@promise(285)
def copies_keep_lists(here: Path, there: Path) -> None:
    entries = [(1, 6, -1), *((2, 4, 2000 + user) for user in range(507)), (4, 4, -1), (16, 4, -1), (32, 0, -1)]
    longest = b"\2\0\0\0" + b"".join(struct.pack("HHi", *entry) for entry in entries)
    (here / "file").touch()
    os.setxattr(here / "file", "system.posix_acl_access", longest)
    sp.run(["cp", "-a", there / "file", there / "copy"], check=True)
    expect(os.getxattr(here / "copy", "system.posix_acl_access"), longest)


@promise(122)
def status_says_all_is_well(*_: Path) -> None:
    deadline = time.monotonic() + 20  # a master may still be taking its share
    while (status := command("status")).returncode:
        assert time.monotonic() < deadline, status.stdout
        time.sleep(.5)


@promise(348)
def status_lists_every_node(*_: Path) -> None:
    nodes = json.loads(command("status", "--json").stdout)["nodes"]
    expect(sorted(node["name"] for node in nodes), sorted(f"node-{number}" for number in range(int(sys.argv[3]))))


def main() -> None:
    for number, check in SPOTS.items():
        here, there = (Path(mount, "w", f"spot{number}") for mount in sys.argv[4:])
        complaint = None
        try:
            here.mkdir()
            check(here, there)
        except (AssertionError, OSError, sp.CalledProcessError):
            complaint = traceback.format_exc()
        print(json.dumps([number, complaint]), flush=True)


if __name__ == "__main__":
    main()
