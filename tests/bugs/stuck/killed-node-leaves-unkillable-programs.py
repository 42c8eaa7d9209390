# needs: kind=waits cores=4 seconds=18
"""A node's daemon, supervisor and undertaker are killed together while it shares a hot, mapped, growing file. A thread of the daemon that waits for a page
keeps the connection open, and programs cannot be killed until the mount is forced off. Right: they get errors, and end."""
from tools import *
import random, resource
def work(top):
    file, log = os.open(top + "/f", os.O_RDWR), os.open(top + "/f", os.O_WRONLY | os.O_APPEND); view = mmap.mmap(file, 8)
    calls = (lambda: os.write(log, b"x")), (lambda: os.fstat(file)), (lambda: view.__setitem__(0, 1))
    with contextlib.suppress(OSError):
        while True: random.choice(calls)()
def alive(pids):
    return [it for it in pids if open(f"/proc/{it}/stat").read().split()[2] != "Z"]
def main():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0)), stop("node-0")
    for turn in range(8):
        machine = start_traced("node-0")
        assert attempt(save, M[1] + "/f", bytes(8)) in [None, "EIO"][:turn + 1]   # one sync may report what the last kill lost
        save(M[1] + "/f", bytes(8))
        here, others = [fork(lambda: work(M[0])) for _ in range(5)], [fork(lambda: work(top)) for top in M[1:3]]; time.sleep(0.25)
        signal_all(machine[::-1], signal.SIGKILL), time.sleep(0.5), signal_all(here + others, signal.SIGKILL)
        try: until(lambda: not alive(here), 10)
        except TimeoutError:
            print(f"at try {turn + 1}, {len(alive(here))} programs could not be killed for 10 s")
            return True
run(main, "--size", "1G")
