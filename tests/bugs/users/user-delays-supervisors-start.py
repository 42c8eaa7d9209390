# needs: kind=waits cores=2 seconds=11
"""A user lists /proc into a file on a FUSE mount of their own, which never answers, and so holds the lock of /proc itself. An undertaker that is
killed then is not replaced until the user lets go. Right: only that user's processes hang."""
from proc_lock import *
def main():
    os.mkdir("/dev/shm/proc"); assert libc.mount(b"proc", b"/dev/shm/proc", b"proc", 0, None) == 0   # for us to look through
    program = lambda process: attempt(lambda: open(f"/dev/shm/proc/{process}/cmdline").read())
    undertakers = lambda: {int(name) for name in os.listdir("/dev/shm/proc") if name.isdigit() and program(name).startswith("undertaker")}
    until(lambda: len(undertakers()) == len(M)); time.sleep(1); old = undertakers()
    server = hold_lock_of_proc(); signal_all(old, signal.SIGKILL), time.sleep(3)
    during = undertakers() - old; os.kill(server, signal.SIGKILL); time.sleep(2); after = undertakers() - old
    print(f"{len(during)} undertakers had been replaced after 3 s, and {len(after)} once the user let go")
    return after and not during
run(main)
