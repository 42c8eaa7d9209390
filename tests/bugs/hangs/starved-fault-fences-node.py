# needs: kind=busy cores=4 seconds=42
"""Guards the loans. A user's idle-priority processes fault on a page, on a busy core, while another node writes to it.
It shows if the loans are removed. Right: nobody is fenced."""
from rig import *
USER, CORE = 54321, max(os.sched_getaffinity(0))
def main():
    with open(M[1] + "/frame", "wb") as f: f.write(bytes(4096)); os.fchmod(f.fileno(), 0o644)
    def busy():
        os.sched_setaffinity(0, [CORE])
        while True: pass
    def starved():
        page = mmap.mmap(os.open(M[0] + "/frame", os.O_RDONLY), 0, prot=mmap.PROT_READ); page.madvise(mmap.MADV_RANDOM); page[0]
        os.sched_setaffinity(0, [CORE]); os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True: page[0]; time.sleep(0.01)
    others = [fork(starved, USER) for _ in range(20)]; time.sleep(1)
    others += [fork(busy, USER) for _ in range(14)]
    file, end, longest, n = os.open(M[1] + "/frame", os.O_WRONLY), time.time() + 35, 0, 0
    while time.time() < end and not logged("marked dead"):
        began = time.time(); os.pwrite(file, b"x", 0); longest = max(longest, time.time() - began); n += 1; time.sleep(0.05)
    print(f"{n} writes, longest {longest:.1f} s;", *[l[-70:] for l in logged("marked dead")[:1]])
    for o in others: os.kill(o, 9)
    return logged("marked dead")
run(main)
