# needs: kind=waits cores=4 seconds=12
"""A program asks for much space on a full volume, while others keep freeing a little. Each search for room finds a scrap, so the call neither
fails for lack of space nor gets enough, and ends with `EIO` when its time is up. The store's answers are 10 ms late, as on a busy farm. Right: `ENOSPC`."""
from tools import *
from slow_link import delay
FILES = 1500
def free(node):
    for n in range(FILES): attempt(os.unlink, f"{M[node]}/old{node}/{n}"); time.sleep(0.02)
def main():
    for node in 0, 1:
        os.mkdir(f"{M[node]}/old{node}")
        for n in range(FILES):
            with open(f"{M[node]}/old{node}/{n}", "wb") as f: os.posix_fallocate(f.fileno(), 0, 8192)
    frame, filler = (os.open(f"{M[0]}/{name}", os.O_CREAT | os.O_WRONLY) for name in ("frame", "filler"))
    at = 0
    for step in 64 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, at, step) is None: at += step
    delay(open(DIR + "/run/store.ip").read().strip(), 0.01); freers = [fork(lambda: free(node)) for node in (0, 1)]; time.sleep(0.5)
    began = time.monotonic(); answer = attempt(os.posix_fallocate, frame, 0, 64 << 20)
    print(f"the answer after {time.monotonic() - began:.1f} s: {answer}"); signal_all(freers, signal.SIGKILL)
    return answer == "EIO" and not logged("marked dead")
run(main, "--size", "1G")
