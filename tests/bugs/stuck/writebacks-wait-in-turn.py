# needs: kind=waits cores=2 seconds=38
"""The disk's flushes stall, and the node's next commit is full. A mapped page's writeback fails after 25 s. A store has been waiting for that,
and makes the page dirty again, so a sync that was queued behind the first has 25 s more to wait. Right: every call ends within 30 s."""
from tools import *
def main():
    save(M[0] + "/table", b"a" * 4096)
    file, filler = os.open(M[0] + "/table", os.O_RDWR), os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY)
    view = mmap.mmap(file, 4096); view[0] = 1
    resume = stall_flushes()
    def fill():
        while attempt(os.write, filler, bytes(1 << 20)) == 1 << 20: pass
    def sync():
        began = time.time(); answer = attempt(os.fsync, file); took = time.time() - began
        print(f"fsync gave {answer} after {took:.1f} s"); return int(took > 30)
    def store():
        while time.time() < end: view[0] = 2
    children = [fork(fill)]; time.sleep(2); end = time.time() + 2
    children += [fork(store), fork(sync)]; time.sleep(0.5); children += [fork(sync), fork(sync)]
    time.sleep(33); resume()
    codes = [wait(child) for child in children]; assert set(codes) <= {0, 1, -signal.SIGBUS}, codes
    return 1 in codes
run(main)
