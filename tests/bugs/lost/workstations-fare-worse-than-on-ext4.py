# needs: kind=waits cores=2 seconds=20
"""Some faults lie in the clients and the protocols, so they remain between the workstations of one gateway. Each case sends what Linux's client does by itself, as tests/bugs/by-linux.py shows.
It runs on the gateway, and then on ext4 and XFS under the same servers with the same settings.

Right: the outcomes are the same."""
from smb_client import *
from local_disk import LocalDisk, differs_from_local_disks


def publish(name: str, data: bytes) -> tuple[Station, bytes]:
    desk = Station("by-smb"); file = desk.open(name, READ | WRITE, expect=NEW); desk.write(file, data)
    return desk, file


def another(name: str, access: int = READ | WRITE) -> tuple[Station, bytes]:
    desk = Station("by-smb")
    return desk, desk.open(name, access)


def append_overwrites_line() -> bytes:
    """A client appends at the size that it last heard of."""
    desk, file = publish("log", b"start\n"); end = desk.size(file)
    other, others = another("log"); other.write(others, b"two\n", other.size(others)), desk.write(file, b"one\n", end)
    return other.read(others)


def append_brings_old_page_back(top: str) -> bytes:
    """It sends the whole of its cached page."""
    write(top + "/by-nfs/log", b"state=old\n"); desk, other = (Remote(3, "/by-nfs/log", os.O_RDWR) for _ in range(2)); page = desk.read()
    assert other.write(b"state=new\n") > 0 and other.sync() == 0 and desk.write(page + b"desk\n") > 0
    return other.read()


def reconnection_takes_lock_again(samba: int) -> bytes:
    """It opens the name again and takes its lock again, and the program goes on with what it had read."""
    def lock_counter():
        desk, file = another("count"); until(lambda: desk.lock(file, EXCLUSIVE) == 0)
        return desk, file
    desk, file = publish("count", b"0"); assert desk.lock(file, EXCLUSIVE) == 0
    count = int(desk.read(file)); end_sessions(samba)
    other, others = lock_counter(); other.write(others, b"%d" % (int(other.read(others)) + 1)), other.close(others)
    desk, file = lock_counter(); desk.write(file, b"%d" % (count + 1))
    return desk.read(file)


def second_open_reads_file_moved_aside(farm: str) -> bytes:
    """It gives a second open of a name the handle that it has."""
    write(farm + "/frame", b"old"); desk = Station(); file = desk.open("frame", READ)
    os.rename(farm + "/frame", farm + "/kept"), write(farm + "/frame", b"new")
    return desk.read(file)


def is_shared(path: str) -> bool:
    with open(path, "rb") as file: return attempt(fcntl.lockf, file, fcntl.LOCK_SH | fcntl.LOCK_NB) is None


def lock_test_weakens_lock(farm: str) -> tuple[bool, bool]:
    """For `F_GETLK` it takes a shared lock and unlocks, and an unlock takes the exclusive lock first."""
    desk, file = publish("table", b"x"); assert desk.lock(file, EXCLUSIVE) == 0 and not is_shared(farm + "/by-smb/table")
    assert desk.lock(file, SHARED) == desk.lock(file, UNLOCK) == 0
    other, others = another("table")
    return other.lock(others, SHARED) == 0, is_shared(farm + "/by-smb/table")


def exclusive_lock_for_reading(farm: str) -> tuple[bool, bool]:
    """The `flock` command opens its file only to read, and Samba can then ask the kernel only for a shared lock."""
    publish("guard", b"x"); (desk, file), (other, others) = another("guard", READ), another("guard", READ)
    assert desk.lock(file, EXCLUSIVE) == 0
    return other.lock(others, SHARED) == 0, is_shared(farm + "/by-smb/guard")


def unlocked_range_stays_locked() -> bool:
    """Samba takes one lock in the kernel for two handles of a connection, and lets it go through the wrong one."""
    desk, one = publish("cache", b"x"); other = desk.open("cache", READ | WRITE)
    assert desk.lock(one, SHARED) == desk.lock(other, SHARED) == desk.lock(one, UNLOCK) == desk.lock(other, UNLOCK) == 0
    return desk.lock(other, EXCLUSIVE) != 0


def outcomes(farm: str, nfs_top: str, samba: int) -> tuple:
    return (append_overwrites_line(), append_brings_old_page_back(nfs_top), reconnection_takes_lock_again(samba),
            second_open_reads_file_moved_aside(farm), lock_test_weakens_lock(farm), exclusive_lock_for_reading(farm), unlocked_range_stays_locked())


def on_local_disk(disk: LocalDisk) -> tuple:
    with same_server_on(disk.top, "smb") as samba, same_server_on(disk.top, "nfs"): return outcomes(disk.top, disk.top, samba.pid)


def main():
    samba, ganesha = start_samba(), start_ganesha()
    ours = outcomes(M[1], ganesha.mount, samba.server); samba.stop(), ganesha.stop()
    return differs_from_local_disks(ours, on_local_disk)


del M[2:]
run_gateway(main)
