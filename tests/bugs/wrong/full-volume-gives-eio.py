"""A program asks for space for a file of many small holes on a full volume, while others keep freeing a little. Each search for room finds a scrap, so the call neither
fails for lack of space nor gets enough, and ends with `EIO` when its time is up. The store's answers are 10 ms late, as on a busy farm.
Right: `ENOSPC`, the only error that a full volume may give."""
from watch import *
from slow_link import delay_store
FILES = 1500
full, answer = Figures(1), Figures(1)
def fill():
    for node in 0, 1:
        os.mkdir(f"{M[node]}/old{node}")
        for n in range(FILES):
            with open(f"{M[node]}/old{node}/{n}", "wb") as f: os.posix_fallocate(f.fileno(), 0, 8192)
    frame = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY)
    for at in range(0, 32 << 20, 12288): os.posix_fallocate(frame, at, 4096)
    filler, at = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY), 0
    for step in 64 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, at, step) is None: at += step
    full[0] = True
def free(node):
    for n in range(FILES): attempt(os.unlink, f"{M[node]}/old{node}/{n}"); time.sleep(0.02)
def ask():
    try: os.posix_fallocate(os.open(M[0] + "/frame", os.O_WRONLY), 0, 32 << 20); answer[0] = -1
    except OSError as error: answer[0] = error.errno
def main():
    fork(fill)
    if not within(10, lambda: full[0]): return False
    delay_store(0.01); fork(lambda: free(0)), fork(lambda: free(1)); time.sleep(0.5)
    began = time.monotonic(); fork(ask); within(28, lambda: answer[0])
    print(f"the answer after {time.monotonic() - began:.1f} s: {errno.errorcode.get(answer[0], 'no error')}")
    return answer[0] == errno.EIO and not logged("marked dead")
run(main, "--size", "1G")
