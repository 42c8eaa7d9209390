# needs: kind=busy cores=2 seconds=5
"""Four nodes share a core with 2,000 idle threads, and one's event loop is held up. Its thread that looks for starved programs spent its rests between searches in a busy loop.
Right: it sleeps. The script counts that thread's reads, so a busy machine cannot make it show."""
from tools import *
THREADS = 2000
def main():
    threading.stack_size(64 << 10); never, daemon = threading.Event(), pid("node-0")
    for _ in range(THREADS): threading.Thread(target=never.wait, daemon=True).start()
    [reliever] = [task for task in glob.glob(f"/proc/{daemon}/task/*") if attempt(lambda: open(task + "/comm").read()) == "reliever\n"]
    reads = lambda: int(re.search(r"syscr: (\d+)", open(reliever + "/io").read())[1])
    def keep_calling():                                          # an idle node is not watched
        while True: os.statvfs(M[0]), time.sleep(0.01)
    threading.Thread(target=attempt, args=[keep_calling], daemon=True).start(), time.sleep(0.2)
    assert libc.ptrace(0x4206, daemon, None, None) == 0 and libc.ptrace(0x4207, daemon, None, None) == 0   # this stops its first thread alone
    began, before = time.monotonic(), reads(); time.sleep(3)
    rate = (reads() - before) / THREADS / (time.monotonic() - began)
    print(f"it made {rate:.1f} reads a second for each thread of the machine")
    assert rate > 0, "it never searched, so it had no rest to spend"
    return rate > 10
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
run(main)
