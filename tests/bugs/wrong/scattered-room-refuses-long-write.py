# needs: kind=waits cores=4 seconds=11
"""A small volume has 31 MiB free, 4% of it, spread evenly over its groups. No other program is running.
A write of 1 MiB must succeed, wholly or in part, and not give ENOSPC."""
from tools import *
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


def main():
    filler, end = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY), 0
    for step in 1 << 20, 4096:
        while libc.fallocate(filler, 0, end, step) == 0: end += step
    holes = [(at, 40 << 10) for at in range(0, end, 1 << 20)]
    for at, length in holes: assert libc.fallocate(filler, 3, at, length) == 0
    os.fsync(filler), time.sleep(8)
    usage, f = os.statvfs(M[0]), os.open(M[0] + "/new", os.O_CREAT | os.O_WRONLY)
    outcomes = [attempt(os.write, f, bytes(1 << 20)) for _ in range(3)]
    print(f"with {usage.f_bavail * usage.f_frsize >> 20} MiB free: {outcomes}")
    assert usage.f_bavail * usage.f_frsize > 16 << 20 and all(it == "ENOSPC" or it > 0 for it in outcomes)
    return "ENOSPC" in outcomes


run(main, "--size", "1G")
