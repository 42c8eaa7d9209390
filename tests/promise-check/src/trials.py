"""Trials of promises that need one fault at one moment, or a cluster to spoil: trials.py [NUMBER]

`trials` runs each on a new cluster of four nodes. With no number, this lists the numbers.
"""
import contextlib
import ctypes
import errno
import fcntl
import json
import mmap
import os
import re
import shutil
import signal
import socket
import sqlite3
import struct
import subprocess as sp
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from spots import error_of, expect, opened

Trial = Callable[[], None]
TRIALS: dict[int, Trial] = {}
CLUSTER = Path(os.environ.get("D", "/nowhere"))
MOUNTS = [CLUSTER / "mnt" / str(number) for number in range(4)]
MASTERS = [f"master-{number}" for number in range(3)]
USER = dict(user=1000, group=1000, extra_groups=[])
libc = ctypes.CDLL(None, use_errno=True)


def promise(number: int) -> Callable[[Trial], Trial]:
    return lambda trial: TRIALS.setdefault(number, trial)


def command(*words: str) -> sp.CompletedProcess[str]:
    where = [str(CLUSTER)] if words[0] in ("up", "down") else ["--config", str(CLUSTER)]
    return sp.run([os.environ["G"], *words, *where], capture_output=True, text=True, stdin=sp.DEVNULL)


def order(*words: str) -> str:
    done = command(*words)
    assert not done.returncode, f"{words}: {done.stdout}{done.stderr}"
    return done.stdout


def pid(name: str) -> int:
    return int((CLUSTER / "run" / f"{name}.pid").read_text().split()[0])


def until(condition: Callable[[], object], seconds: float = 30) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"not within {seconds} s"
        time.sleep(.02)


def has_ended(process: int) -> bool:
    try:
        return os.listdir(f"/proc/{process}/task") == [str(process)] and ") Z " in Path(f"/proc/{process}/stat").read_text()
    except OSError:
        return True


def kill(*names: str) -> None:
    processes = [pid(name) for name in names]
    for process in processes:
        os.kill(process, signal.SIGKILL)
    until(lambda: all(map(has_ended, processes)))


@contextlib.contextmanager
def paused(*names: str) -> Iterator[None]:
    processes = [pid(name) for name in names]
    for process in processes:
        os.kill(process, signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            os.kill(process, signal.SIGCONT)


@contextlib.contextmanager
def taking(least: float, most: float) -> Iterator[None]:
    began = time.monotonic()
    yield
    assert least <= (took := time.monotonic() - began) <= most, f"it took {took:.1f} s"


def save(path: Path, data: bytes = b"data") -> None:
    with opened(path) as file:
        os.write(file, data)
        os.fsync(file)


def syncfs(mount: Path) -> int | None:
    with opened(mount, os.O_RDONLY) as folder:
        return ctypes.get_errno() if libc.syncfs(folder) else None


def logged(text: str, name: str) -> bool:
    return text in (CLUSTER / "log" / f"{name}.log").read_text(errors="replace")


def hosts_during(*jobs: Callable[[int], object]) -> dict[str, str]:
    """Repeats each job in a thread of its own, and gives the host of each path that has one meanwhile."""
    def repeat(job: Callable[[int], object]) -> None:
        for turn in range(1 << 30):
            job(turn)
            if look.done():
                return
    with ThreadPoolExecutor(len(jobs) + 1) as pool:
        look = pool.submit(lambda: time.sleep(2) or command("top", "--json", "--interval", "1"))
        list(pool.map(repeat, jobs))
    return {Path(row["path"]).name: row["host"] for row in json.loads(look.result().stdout)["paths"] if row["host"]}


def append(path: Path) -> None:
    with opened(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT) as file:
        os.write(file, b"line\n")


def heat(folder: str) -> str:
    (MOUNTS[0] / folder).mkdir()
    return hosts_during(*(lambda turn, mount=mount: (mount / folder / f"{mount.name}.{turn}").touch() for mount in MOUNTS))[folder]


def stuck_behind_a_holder() -> None:
    """Node 0 keeps answering, but has no thread left with which to take a page from its kernel."""
    def hang(daemon: int) -> None:
        assert not libc.ptrace(0x4206, daemon, None, 8)  # PTRACE_SEIZE, and its new threads too
        for task in Path(f"/proc/{daemon}/task").iterdir():
            if (task / "comm").read_text() == "notifier\n":
                libc.ptrace(0x4206, int(task.name), None, None), libc.ptrace(0x4207, int(task.name), None, None)
        os.write(say, b"!")
        while True:
            status = os.waitpid(daemon, 0x40000000)[1]
            libc.ptrace(7, daemon, None, 0 if status >> 16 else os.WSTOPSIG(status))
    save(MOUNTS[1] / "file")
    with opened(MOUNTS[0] / "file", os.O_RDONLY) as reader:
        os.pread(reader, 4, 0)
        heard, say = os.pipe()
        if not (tracer := os.fork()):
            try:
                hang(pid("node-0"))
            finally:
                os._exit(0)
        os.read(heard, 1)
        with taking(4, 10.5):
            save(MOUNTS[1] / "file", b"news")
        os.kill(tracer, signal.SIGKILL)
        with taking(0, 5):
            until(lambda: error_of((MOUNTS[0] / "file").read_bytes) is None)
        expect(os.pread(reader, 4, 0), b"news")


@promise(12)
def a_stuck_holder_is_fenced() -> None:
    stuck_behind_a_holder()


@promise(75)
def only_the_holder_is_fenced() -> None:
    stuck_behind_a_holder()
    expect([logged("this incarnation is over", f"node-{number}") for number in range(4)], [True, False, False, False])


@promise(15)
def no_master_gives_enolck() -> None:
    with opened(MOUNTS[0] / "file") as held, opened(MOUNTS[1] / "file") as wanted, ThreadPoolExecutor() as pool:
        fcntl.flock(held, fcntl.LOCK_EX)
        waiter = pool.submit(error_of, fcntl.flock, wanted, fcntl.LOCK_EX)
        time.sleep(1)
        with taking(24, 30):
            kill(*MASTERS)
            expect(waiter.result(), errno.ENOLCK)
        order("up")


@promise(18)
def a_failure_stops_only_its_own() -> None:
    for name in ("ours", "theirs"):
        (MOUNTS[0] / name).mkdir()
    save(MOUNTS[3] / "theirs/file"), save(MOUNTS[0] / "ours/file"), save(MOUNTS[1] / "ours/file")
    with paused("node-3"):
        turn = 0
        while not any(logged("fencing done", f"node-{number}") for number in range(3)):
            turn += 1
            with taking(0, 2):
                save(MOUNTS[turn % 2] / "ours/file", data := b"%8d" % turn)
                expect((MOUNTS[1 - turn % 2] / "ours/file").read_bytes(), data)


@promise(36)
def reads_come_from_the_cache() -> None:
    save(MOUNTS[0] / "file", data := os.urandom(1 << 20))
    expect((MOUNTS[1] / "file").read_bytes(), data)
    with opened(MOUNTS[1] / "file", os.O_RDONLY) as file, paused("store"), taking(0, 1):
        expect(os.pread(file, len(data), 0), data)


@promise(61)
def pipes_and_sockets_on_one_node() -> None:
    watcher = libc.inotify_init1(os.O_NONBLOCK)
    libc.inotify_add_watch(watcher, bytes(MOUNTS[0]), 0x100)  # IN_CREATE
    os.mkfifo(MOUNTS[0] / "pipe")
    expect(os.read(watcher, 99)[16:20], b"pipe")
    with opened(MOUNTS[0] / "pipe") as one, opened(MOUNTS[0] / "pipe") as other:
        os.write(one, b"data")
        expect(os.read(other, 9), b"data")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as end:
        end.bind(path := str(MOUNTS[0] / "socket"))
        end.sendto(b"data", path)
        expect(end.recv(9), b"data")


@promise(77)
def a_standby_takes_its_share() -> None:
    def shares() -> list[bool]:
        return [bool(re.match(r"[1-9]\d* shards", master["detail"])) for master in json.loads(command("status", "--json").stdout)["masters"]]
    kill("master-1")
    until(lambda: sorted(shares()) == [False, True, True])
    order("up")
    until(lambda: shares() == [True] * 3, 10)


@promise(83)
def an_old_disk_is_refused() -> None:
    store, old = CLUSTER / "store", CLUSTER.parent / "old"
    order("down")
    sp.run(["cp", "-a", store, old], check=True)
    order("up"), save(MOUNTS[0] / "file"), order("down")
    shutil.rmtree(store), old.rename(store)
    assert command("up").returncode and not any(map(os.path.ismount, MOUNTS)), "it mounted"
    assert any(logged("old or empty disk", f"node-{number}") for number in range(4))


@promise(92)
def a_stranger_is_turned_away() -> None:
    for name, port in (("store", 7400), ("master-0", 7401)):
        with socket.create_connection(((CLUSTER / "run" / f"{name}.ip").read_text().strip(), port), 10) as stranger:
            stranger.sendall(b"GET / HTTP/1.0\r\n\r\n" * 99)
            with contextlib.suppress(ConnectionResetError):
                while stranger.recv(999):
                    pass
    order("status")


@promise(94)
def a_namespaces_root_is_nobody() -> None:
    save(secret := MOUNTS[0] / "secret"), secret.chmod(0o600)
    def succeeds(script: str) -> bool:
        return not sp.run(["unshare", "-Ur", "sh", "-c", script], cwd=MOUNTS[1], stderr=sp.DEVNULL, **USER).returncode
    expect([succeeds(x) for x in ("ls", "cat secret", "chmod 666 secret", "chown 0 secret", "rm -f secret")], [True] + [False] * 4)


@promise(96)
def secrets_are_roots_alone() -> None:
    files = sp.run(["find", CLUSTER, "-path", CLUSTER / "mnt", "-prune", "-o", "-type", "f", "-print"], capture_output=True, text=True).stdout.split()
    assert files
    expect([file for file in files if not sp.run(["test", "-r", file], **USER).returncode], [])


@promise(97)
def an_unsafe_folder_is_refused() -> None:
    for path in (CLUSTER, CLUSTER / "cluster.toml"):
        mode = path.stat().st_mode
        path.chmod(mode | 2)
        assert command("status").returncode, f"all can write {path}"
        path.chmod(mode), os.chown(path, 1000, -1)
        assert command("status").returncode, f"a user owns {path}"
        os.chown(path, 0, -1)
    order("status")


@promise(109)
def up_starts_only_what_is_missing() -> None:
    save(MOUNTS[0] / "file")
    before = [pid(name) for name in ("store", "node-0", *MASTERS)]
    kill("node-1"), order("up")
    expect([pid(name) for name in ("store", "node-0", *MASTERS)], before)
    expect([(mount / "file").read_bytes() for mount in MOUNTS], [b"data"] * 4)


@promise(110)
def down_wakes_and_keeps() -> None:
    (MOUNTS[0] / "file").write_bytes(b"data")
    processes = [pid(name) for name in ("store", "node-0", "node-1", *MASTERS)]
    os.kill(pid("node-0"), signal.SIGSTOP), order("down")
    assert all(map(has_ended, processes))
    order("up")
    expect((MOUNTS[1] / "file").read_bytes(), b"data")


@promise(123)
def a_kept_lock_is_not_stuck() -> None:
    with opened(MOUNTS[0] / "file") as held, opened(MOUNTS[1] / "file") as wanted, ThreadPoolExecutor() as pool:
        fcntl.flock(held, fcntl.LOCK_EX)
        pool.submit(fcntl.flock, wanted, fcntl.LOCK_EX)
        time.sleep(4)
        verdict = command("locks")
        fcntl.flock(held, fcntl.LOCK_UN)
    expect((verdict.returncode, "file" in verdict.stdout), (0, True))


@promise(135)
def several_writers_get_a_host() -> None:
    assert heat("folder")
    assert "log" in hosts_during(*(lambda _, mount=mount: append(mount / "log") for mount in MOUNTS))


@promise(141)
def format_spares_a_volume() -> None:
    save(MOUNTS[0] / "file"), order("down"), order("up", "--only", "store,etcd-0")
    refusal = command("format")
    assert refusal.returncode and "--force" in refusal.stderr, refusal.stderr
    order("up")
    expect((MOUNTS[1] / "file").read_bytes(), b"data")


@promise(143)
def one_master_is_enough() -> None:
    for number in range(40):
        save(MOUNTS[number % 4] / str(number))
    kill(*MASTERS[:2])
    for number in range(40):
        with taking(0, 10):
            append(MOUNTS[(number + 1) % 4] / str(number))
        expect((MOUNTS[number % 4] / str(number)).read_bytes(), b"dataline\n")


@promise(202)
def a_hot_rename_outlives_its_node() -> None:
    host = heat("folder")
    with ThreadPoolExecutor() as pool:
        mover, *_, witness = [mount for mount in MOUNTS if f"node-{mount.name}" != host]
        list(pool.map(lambda mount: [(mount / "folder" / f"more{mount.name}.{turn}").touch() for turn in range(20)], MOUNTS))
    save(mover / "folder/frame.tmp"), (mover / "folder/frame.tmp").rename(mover / "folder/frame")
    kill(f"node-{mover.name}")
    expect((witness / "folder/frame").read_bytes(), b"data")


@promise(210)
def the_cache_outlasts_the_disk() -> None:
    save(MOUNTS[0] / "file")
    with opened(MOUNTS[1] / "file", os.O_RDONLY) as file:
        os.pread(file, 4, 0)
        with paused("store"):
            for _ in range(18):
                time.sleep(1)
                with taking(0, 1):
                    expect(os.pread(file, 4, 0), b"data")
            time.sleep(14)
            expect(error_of(os.pread, file, 4, 0), errno.EIO)
        until(lambda: error_of(os.pread, file, 4, 0) is None, 5)


@promise(253)
def onlookers_heat_nothing() -> None:
    save(MOUNTS[0] / "log")
    expect(hosts_during(lambda _: append(MOUNTS[0] / "log"), *(lambda _, mount=mount: [x.stat() for x in mount.iterdir()] for mount in MOUNTS[1:])), {})


@promise(254)
def a_lock_stays_cached() -> None:
    save(MOUNTS[0] / "file")
    with opened(MOUNTS[0] / "file") as file:
        os.write(file, b"more"), time.sleep(3)
        with paused(*MASTERS), taking(0, 1):
            os.write(file, b"last"), os.fsync(file)
    expect((MOUNTS[1] / "file").read_bytes(), b"morelast")


def lose_a_change(path: Path) -> None:
    save(path)
    file = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(file, b"line\n"), kill("node-0")  # before any close, which would commit it
    error_of(os.close, file), order("up")
    expect(path.read_bytes(), b"data")


@promise(259)
def a_loss_outlasts_restarts() -> None:
    lose_a_change(path := MOUNTS[0] / "file")
    for _ in range(2):
        kill("node-0"), order("up")
    with opened(path) as file:
        expect((error_of(os.fsync, file), syncfs(MOUNTS[0])), (errno.EIO, errno.EIO))


@promise(272)
def unfit_timings_are_refused() -> None:
    settings = CLUSTER / "cluster.toml"
    text = settings.read_text()
    for line in ("lease = 0.5", "disk_outage = 901", "master_silence = 1", "node_silence = 2", "node_silence = 21", "disk_silence = 3", "disk_silence = 21", "lease = -1", "lease = nan"):
        settings.write_text(text.replace("[timing]", f"[timing]\n{line}"))
        assert command("status").returncode, line
    settings.write_text(text.replace("[timing]", "[timing]\nnode_silence = 6")), order("status")


@promise(273)
def a_store_without_room_is_reported() -> None:
    with opened(MOUNTS[0] / "file") as file, opened(MOUNTS[0] / "filler") as filler:
        os.ftruncate(file, 1 << 20), os.fsync(file)
        view, end = mmap.mmap(file, 1 << 20), 0
        view[:]
        for step in (64 << 20, 1 << 20, 4096):
            while not error_of(os.posix_fallocate, filler, end, step):
                end += step
        with open(os.memfd_create("source"), "w+b", 0) as source:  # The kernel stores, so that a failed fault is no signal.
            source.write(b"x" * len(view)), source.seek(0)
            stored = 0 if error_of(source.readinto, view) else source.tell()
        if error := error_of(view.flush):
            expect((error, syncfs(MOUNTS[0])), (errno.ENOSPC, errno.ENOSPC))
        else:
            expect((MOUNTS[1] / "file").read_bytes()[:stored], b"x" * stored)


@promise(284)
def wal_is_for_one_node() -> None:
    def insert(mount: Path, name: str) -> sp.CompletedProcess[str]:
        script = "import sqlite3, sys; sqlite3.connect(sys.argv[1], isolation_level=None).execute('insert into t values (1)')"
        return sp.run([sys.executable, "-c", script, mount / name], capture_output=True, text=True)
    for mode in ("wal", "delete"):
        with contextlib.closing(sqlite3.connect(MOUNTS[0] / mode, isolation_level=None)) as database:
            database.execute(f"pragma journal_mode = {mode}").fetchall(), database.execute("create table t (x)")
            expect(("locking protocol" in insert(MOUNTS[1], mode).stderr, database.execute("select count(*) from t").fetchone()), (mode == "wal", (mode != "wal",)))


@promise(316)
def an_undone_files_handle_is_stale() -> None:
    (MOUNTS[0] / "folder").mkdir(), save(MOUNTS[0] / "folder/first")
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    with opened(MOUNTS[0] / "folder/file") as file:
        assert not libc.name_to_handle_at(file, b"", handle, ctypes.byref(ctypes.c_int()), 0x1000)
    with paused("node-0"):
        order("fence", "node-0")
    expect(os.listdir(MOUNTS[1] / "folder"), ["first"])
    for mount in MOUNTS[:2]:
        with opened(mount, os.O_RDONLY) as top:
            expect((libc.open_by_handle_at(top, handle, os.O_RDONLY), ctypes.get_errno()), (-1, errno.ESTALE))


@promise(329)
def snapshots_are_listed_by_age() -> None:
    for name in "bca":
        order("snapshot", "create", name)
    order("snapshot", "delete", "c")
    expect([snapshot["name"] for snapshot in json.loads(order("snapshot", "list", "--json"))], ["b", "a"])


@promise(347)
def a_repair_spares_live_nodes() -> None:
    (MOUNTS[0] / "file").write_bytes(b"data")
    for more, reason in (([], "is mounted"), (["--fence-crashed"], "in use")):
        refusal = command("fsck", "--repair", "--yes", *more)
        assert refusal.returncode and reason in refusal.stdout + refusal.stderr, refusal
    expect(((MOUNTS[1] / "file").read_bytes(), logged("this incarnation is over", "node-0")), (b"data", False))


def main(number: int) -> None:
    violations = {}
    try:
        TRIALS[number]()
    except (AssertionError, OSError):
        traceback.print_exc()
        violations[f"the trial of P{number} fails"] = 1
    print(json.dumps(dict(seed=f"trial-{number}", violations=violations, ops=[f"trial{number}"])), flush=True)
    command("down")


if __name__ == "__main__":
    main(int(sys.argv[1])) if sys.argv[1:] else print(*TRIALS)
