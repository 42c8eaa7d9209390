# needs: kind=waits cores=2 seconds=12
"""`find -atime +90` chose a texture that had just been read, since no read changed a time of access.
Right: a file's first open of each day is recorded, with no other change, and no reader loses its cached pages.
An open for writing or with O_NOATIME records nothing. One on a read-only or `noatime` mount does."""
from tools import *

LONG_AGO = int(time.time()) - 100 * 86400
OTHER = "/dev/shm/other"


def make_old(name: str) -> None:
    save(f"{M[0]}/{name}", bytes(1 << 16)), os.utime(f"{M[0]}/{name}", (LONG_AGO, LONG_AGO))


def read(path: str, flags: int = os.O_RDONLY) -> None:
    os.close(os.open(path, flags))


def cold(mount: str) -> set[str]:
    found = subprocess.run(["find", mount, "-type", "f", "-atime", "+90", "-printf", "%f\n"], check=True, capture_output=True, text=True)
    return set(found.stdout.split())


def is_soon_recorded(path: str) -> bool:
    try:
        until(lambda: os.stat(path).st_atime > LONG_AGO, 10)
    except TimeoutError:
        return False
    return True


def helper(command: str, *words: str) -> None:
    subprocess.run([command + ".glockworks", *words], executable=BIN, check=True)


def main() -> bool:
    spared = {"unread", "written", "backed-up"}
    for name in spared | {"own", "shared", "then-changed", "noatime", "ro", "remounted"}:
        make_old(name)
    changed = os.stat(M[0] + "/shared").st_ctime_ns

    # Its pages are cached before any open counts.
    view = mmap.mmap(os.open(M[2] + "/shared", os.O_RDONLY | os.O_NOATIME), 0, mmap.MAP_PRIVATE)
    assert view[0] == 0
    page = ctypes.addressof(ctypes.c_char.from_buffer(view))
    os.stat(M[2] + "/then-changed")

    read(M[1] + "/written", os.O_WRONLY), read(M[1] + "/backed-up", os.O_RDONLY | os.O_NOATIME)
    for path in (M[0] + "/own", M[1] + "/shared", M[1] + "/then-changed"):
        read(path)
        if not is_soon_recorded(path):
            return True
    assert is_cached(page), "a reader lost its pages"
    os.chmod(M[2] + "/then-changed", 0o600)
    assert os.stat(M[1] + "/shared").st_ctime_ns == changed

    os.mkdir(OTHER), helper("mount", DIR, OTHER, "-o", "noatime,name=extra,address=127.9.9.1,log=/dev/shm/extra.log")
    read(OTHER + "/noatime")
    for name, options in ("ro", "ro,relatime"), ("remounted", "rw,relatime"):
        helper("mount", DIR, OTHER, "-o", "remount," + options), read(f"{OTHER}/{name}")
    assert all(is_soon_recorded(f"{OTHER}/{name}") for name in ("noatime", "ro", "remounted"))
    print("a node that had not looked finds", cold(OTHER))
    assert cold(OTHER) == spared
    helper("umount", OTHER)

    os.utime(M[0] + "/shared", (LONG_AGO, LONG_AGO))
    return cold(M[1]) != spared | {"shared"}


del M[3:]
run(main, "--size", "1G")
