# needs: kind=waits cores=2 seconds=33
"""All the free space is in scraps, one in each group, and the store's answers are 20 ms late. An allocation that fits takes a search for each scrap,
runs out of time, and gives `EIO`. Right: it succeeds, as it does at once while the volume is empty."""
from tools import *
from slow_link import delay_store
SCRAP, STRIDE, SCRAPS = 64 << 10, 8 << 20, 400
def main():
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY)
    frame = os.open(M[1] + "/frame", os.O_CREAT | os.O_WRONLY)
    assert attempt(os.posix_fallocate, filler, 0, 8 << 30) == "ENOSPC"
    for start in range(0, (SCRAPS + 40) * STRIDE, STRIDE): assert libc.fallocate(filler, 3, ctypes.c_long(start), ctypes.c_long(SCRAP)) == 0
    until(lambda: os.statvfs(M[1]).f_bfree * 4096 >= (SCRAPS + 20) * SCRAP), delay_store(0.02)
    began, answer = time.time(), attempt(os.posix_fallocate, frame, 0, SCRAPS * SCRAP)
    print(f"the allocation gave {answer or 'no error'} after {time.time() - began:.1f} s")
    assert answer in (None, "EIO")
    return answer
del M[2:]
run(main, "--size", "4G")
