# needs: kind=busy cores=3 seconds=15
"""A program reads through the cache, while one beside it writes letters and another node cuts them off. A read that overlaps both can show
zeros, which the file never had. Right: no kind of answer that ext4 does not give to the same calls. If ext4's race does not show, this is skipped."""
from local_disk import *
KEPT, WRITTEN = b"a" * 100, b"a" * 4000
RIGHT, ZEROS = "right", "zeros past the cut"


def kind_of(data: bytes) -> str:
    if data.startswith(KEPT) and len(data) <= len(WRITTEN) and set(data) <= set(b"a\0"):
        return ZEROS if 0 in data else RIGHT
    return f"{len(data)} bytes that begin with {data[:8]!r}"


def answers(near: str, far: str, seconds: float) -> set[str]:
    """The kinds of answer that a reader gets. It stops at the first zeros, if its file system has no other node."""
    save(near + "/file", KEPT)
    is_over = mmap.mmap(-1, 1)

    def repeat(top: str, change: Callable[[int], object]) -> None:
        file = os.open(top + "/file", os.O_WRONLY)
        while not is_over[0]:
            change(file)

    changers = [fork(lambda: repeat(near, lambda file: os.pwrite(file, WRITTEN, 0))), fork(lambda: repeat(far, lambda file: os.ftruncate(file, len(KEPT))))]
    file, end, seen = os.open(near + "/file", os.O_RDONLY), time.time() + seconds, set[bytes]()
    while time.time() < end and not (near == far and any(0 in data for data in seen)):
        seen.add(os.pread(file, 4096, 0))
    is_over[0] = 1
    assert [wait(changer) for changer in changers] == [0, 0]
    assert os.pread(file, 4096, 0) in (KEPT, WRITTEN), "the zeros outlasted the race"
    os.close(file)
    return {kind_of(data) for data in seen}


def main() -> bool:
    ours, disk = answers(M[0], M[1], 5), LocalDisk("ext4")
    theirs = answers(disk.top, disk.top, 20)
    disk.remove()
    print("answers:", {"glockworks": ours, "ext4": theirs})
    if ours - theirs == {ZEROS}:
        skip("ext4 showed no zeros in 20 s, so nothing can be compared")
    return bool(ours - theirs - {RIGHT})


del M[2:]
run(main, "--size", "1G")
