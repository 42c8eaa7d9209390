# needs: kind=waits cores=2 seconds=20
"""The manual's purge deleted files that had just been read on a read-only or `noatime` mount, or through an overlay, since those opens were not recorded.
Right: it lists only the file that nobody has opened, and the one that a backup opened with O_NOATIME."""
from long_ago import *

OTHER, OVERLAY, COLD = "/dev/shm/other", "/dev/shm/overlay", {"cold", "backed-up"}


def make() -> None:
    os.mkdir(M[0] + "/library"), os.mkdir(M[0] + "/empty")
    for name in "ro", "noatime", "overlay", *COLD:
        save(f"{M[0]}/library/{name}", b"texture")


def helper(command: str, *words: str) -> None:
    subprocess.run([command + ".glockworks", *words], executable=BIN, check=True)


def read(path: str, flags: int = 0) -> None:
    with open(os.open(path, os.O_RDONLY | flags), "rb") as file:
        assert file.read() == b"texture"


def main() -> bool:
    assert unused() == COLD | {"ro", "noatime", "overlay"}
    read(M[1] + "/library/backed-up", os.O_NOATIME)
    os.mkdir(OTHER), helper("mount", DIR, OTHER, "-o", "noatime,name=extra,address=127.9.9.1,log=/dev/shm/extra.log")
    read(OTHER + "/library/noatime")
    helper("mount", DIR, OTHER, "-o", "remount,ro,relatime"), read(OTHER + "/library/ro")
    os.mkdir(OVERLAY), subprocess.run(["mount", "-t", "overlay", "none", OVERLAY, "-o", f"ro,lowerdir={M[1]}/library:{M[1]}/empty"], check=True)
    read(OVERLAY + "/overlay"), subprocess.run(["umount", OVERLAY], check=True)
    with contextlib.suppress(TimeoutError):
        until(lambda: unused() <= COLD)
    helper("umount", OTHER)
    print("listed as unused for 90 days:", sorted(unused()))
    assert COLD <= unused()
    return unused() != COLD


del M[2:]
run_a_year_after(make, main, "--size", "1G")
