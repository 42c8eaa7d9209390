# needs: kind=waits cores=2 seconds=10
"""An append of 1 MiB is written whole with its first piece, but the kernel may never send the second: the buffer's end cannot be read,
`RLIMIT_FSIZE` cuts the call down, or its caller is killed. Right (P401): each count is true, and whoever shares the handle goes on at the true end."""
from watch import *
import resource

RECORD = 1 << 20


def opened(name: str) -> int:
    return os.open(f"{M[0]}/{name}", os.O_CREAT | os.O_WRONLY | os.O_APPEND)


def is_false(name: str, append) -> bool:
    file, count = opened(name), Figures(1)

    def job() -> None:
        count[0] = append(file)

    assert not wait(fork(job))
    size = os.stat(f"{M[1]}/{name}").st_size
    print(f"{name}: the count is {count[0]:.0f}, and the size {size}")
    return size != count[0]


def with_a_guard_page(file: int) -> int:
    buffer = mmap.mmap(-1, RECORD + 4096, flags=mmap.MAP_PRIVATE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    assert libc.mprotect(ctypes.c_void_p(address + RECORD), ctypes.c_size_t(4096), 0) == 0
    return os.write(file, memoryview(buffer)[100 : RECORD + 100])


def under_a_limit(file: int) -> int:
    resource.setrlimit(resource.RLIMIT_FSIZE, (RECORD - 10, RECORD - 10))
    return os.write(file, bytes(RECORD))


def from_a_mapping_of_the_volume(file: int) -> int:
    save(M[1] + "/source", b"s" * RECORD)
    return os.write(file, mmap.mmap(os.open(M[0] + "/source", os.O_RDONLY), 0, prot=mmap.PROT_READ))


def goes_wrong_after_a_kill(turn: int) -> bool:
    file, count = opened(f"killed-{turn}"), Figures(1)

    def job() -> None:
        for _ in range(20):
            count[0] += os.write(file, bytes(RECORD))
        signal.pause()

    child = fork(job)
    while not count[0]:
        time.sleep(0.001)
    os.kill(child, signal.SIGKILL), wait(child), os.write(file, b"next")
    position, size = os.lseek(file, 0, os.SEEK_CUR), os.stat(f"{M[1]}/killed-{turn}").st_size
    os.close(file), os.unlink(f"{M[0]}/killed-{turn}")
    return position != size


def main() -> bool:
    cases = with_a_guard_page, under_a_limit, from_a_mapping_of_the_volume
    return any([is_false(case.__name__, case) for case in cases]) or any(map(goes_wrong_after_a_kill, range(20)))


use_nodes(2)
run(main, "--size", "1G")
