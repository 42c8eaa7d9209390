"""Making a mount read-only without `mount.glockworks`."""
from tools import *
from typing import Callable

MS_RDONLY, MS_NOSUID, MS_NODEV, MS_REMOUNT = 1, 2, 4, 32


def records_of_losses(node: int) -> int:
    return len(logged("recorded a loss in the superblock", f"node-{node}"))


def try_to_remount(node: int) -> bool:
    return libc.mount(None, M[node].encode(), None, ctypes.c_ulong(MS_REMOUNT | MS_RDONLY | MS_NOSUID | MS_NODEV), None) == 0


def open_latch(node: int) -> None:
    """As the helper does, after its own sync."""
    def look_up_opener() -> None:
        libc.setfsgid(ctypes.c_uint(0xffff_a1a2))
        handle = struct.pack("5I", 12, 0x81, 2**32 - 1, 2**32 - 11, 0)
        assert libc.open_by_handle_at(os.open(M[node], os.O_RDONLY), handle, os.O_PATH) == -1
    assert wait(fork(look_up_opener)) == 0


def remount_read_only(node: int, earlier_records: int) -> None:
    """A node keeps its mount busy for the moment that it needs to record a loss."""
    with contextlib.suppress(TimeoutError):
        until(lambda: records_of_losses(node) > earlier_records, 10)
    until(lambda: open_latch(node) or try_to_remount(node))
    assert os.statvfs(M[node]).f_flag & os.ST_RDONLY


def syncfs_succeeds(node: int) -> bool:
    return subprocess.run(["sync", "-f", M[node]]).returncode == 0


def lose_folders(node: int, by: signal.Signals, while_away: Callable[[], object] = lambda: None) -> int:
    """By a crash or a pause, from which the node then comes back. Returns how many records it had made before."""
    name = f"node-{node}"
    for turn in range(20):   # a commit can come in time, and then nothing is lost
        folder, joins = f"/{node}-{turn}", len(logged("joined", name))
        os.mkdir(M[node] + folder), syncfs_succeeds(node)
        earlier_records, daemon = records_of_losses(node), pid(name)
        for number in range(20):
            os.mkdir(f"{M[node]}{folder}/{number}")
        os.kill(daemon, by)
        kept = len(os.listdir(M[-1] + folder))
        if kept < 20:
            while_away()
        os.kill(daemon, signal.SIGCONT) if by == signal.SIGSTOP else gw("up", DIR).check_returncode()
        until(lambda: len(logged("joined", name)) > joins and not isinstance(attempt(os.statvfs, M[node]), str))
        if kept < 20:
            return earlier_records
    raise AssertionError("nothing was lost")
