# needs: kind=waits cores=4 seconds=10
"""A virus scanner has every open on its machine wait until it has read the file (fanotify's FAN_OPEN_PERM). If the daemon opens a file through its own mount
while it gives up a page, the recall waits for the scanner, and the scanner for the recall. Right: two nodes share a mapping and a log as usual."""
from tools import *

del M[2:]
FAN_CLASS_CONTENT, FAN_MARK_ADD_MOUNT, FAN_OPEN_PERM, FAN_ALLOW, AT_FDCWD = 4, 0x11, 0x10000, 1, -100


def scan(top: str, is_ready: int) -> None:
    events = libc.fanotify_init(FAN_CLASS_CONTENT, os.O_RDONLY)
    assert events >= 0 and libc.fanotify_mark(events, FAN_MARK_ADD_MOUNT, ctypes.c_uint64(FAN_OPEN_PERM), AT_FDCWD, top.encode()) == 0

    def judge_opens() -> None:
        while True:
            if isinstance(event := attempt(os.read, events, 24), str): continue
            (file,) = struct.unpack_from("i", event, 16)
            attempt(os.fstat, file), attempt(os.pread, file, 1 << 16, 0)
            attempt(os.write, events, struct.pack("iI", file, FAN_ALLOW)), attempt(os.close, file)

    for _ in range(16): threading.Thread(target=judge_opens).start()
    os.write(is_ready, b".")
    signal.pause()


def render(node: int) -> None:
    end = time.time() + 5
    while time.time() < end:
        with open(M[node] + "/tiles", "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
            view[node * 4096] = 1
            view.flush()
        with open(M[node] + "/log", "ab") as file: file.write(b"done\n")


def main() -> bool:
    save(M[0] + "/tiles", bytes(1 << 16)), save(M[0] + "/log", b"")
    readiness, is_ready = os.pipe()
    scanners = [fork(lambda: scan(top, is_ready)) for top in M]
    for _ in scanners: os.read(readiness, 1)
    codes = [wait(job) for job in [fork(lambda: render(node)) for node in range(2)]]
    signal_all(scanners, signal.SIGKILL)
    print("the jobs ended with", codes, *logged("marked dead")[:2], sep="\n")
    return bool(any(codes) or logged("marked dead"))


run(main, "--size", "1G")
