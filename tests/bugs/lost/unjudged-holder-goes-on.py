# needs: kind=waits cores=2 seconds=15
"""A user's job has inherited a `flock` from a launcher that has ended. Its node is fenced, and the look at the job's descriptors hangs, or fails for want of memory.
The node serves again, and the job starts a child that overwrites what the next holder has synced. Right: the job is killed unseen. Another user's reader, as hard to see, is not."""
from holders import *
HIDDEN, HELD = {}, []
def spoil_looks(thread, arguments, answer):
    path = attempt(memory_of, thread, arguments[1], 40); how = next((how for start, how in list(HIDDEN.items()) if path[:len(start)] == start), None)
    HELD.append(answer) if how == "hangs" else answer(errno.ENOMEM if how else 0)
def job(how): mark(how), marker(how + ".go", 100), wait(fork(lambda: save(f"{M[0]}/{how}", b"old")))
def launch(how): fcntl.flock(os.open(f"{M[0]}/{how}", os.O_RDWR), fcntl.LOCK_EX), fork(lambda: job(how))
def is_spoiled(how):
    path = f"{M[1]}/{how}"; save(path, b"..."), os.chmod(path, 0o666), wait(fork(lambda: launch(how), 1001))
    heir, reader = marker(how), fork(lambda: os.open(f"{M[0]}/{how}", os.O_RDWR) and idle(how + ".read"), 1002); marker(how + ".read")
    HIDDEN.update({b"%d/task/%d/fd/" % (it, it): how for it in (heir, reader)}), lose_locks()
    fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX), save(path, b"new"), mark(how + ".go"), until(lambda: is_dead(heir)); assert not is_dead(reader)
    print(f"the look {how}, and the file has", found := open(path).read())
    return found != "new"
def main():
    stop("node-0"), intercept(332, spoil_looks), start()          # statx
    return any([is_spoiled("hangs"), is_spoiled("fails")])
del M[2:]
run(main, "--size", "1G")
