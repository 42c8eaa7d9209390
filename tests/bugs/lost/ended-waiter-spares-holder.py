# needs: kind=waits cores=2 seconds=20
"""A script runs under `flock`, and starts a job in the background by way of a subshell. Other scripts on that node wait for the lock, and end when the node fails.
The job is taken for one of theirs, so it lives, and overwrites what the next holder has synced. Right: it is killed, and no waiter is."""
from holders import *
JOB = 'ln -s $$ $1; until [ -L $1.go ]; do sleep .1; done; printf old > $0'
HOLDER = f"""until [ -L $1.start ]; do sleep .1; done; (sh -c '{JOB}' $0 $1 &); sleep 400"""
WAITERS = 'exec flock $0 true', 'exec 9< $0; flock 9 || exit', '(flock 9 || exit) 9< $0'
def is_waiting(group):
    calls = [attempt(lambda: os.getpgid(int(path.split("/")[2])) == group and open(path).read()) for path in glob.glob("/proc/[0-9]*/syscall")]
    return any(call and call.startswith("73 ") for call in calls)   # flock (x86-64)
def is_spoiled(fault):
    save(f"{M[1]}/{fault}", b"..."); path, rival = f"{M[0]}/{fault}", os.open(f"{M[1]}/{fault}", os.O_RDWR)
    holder = subprocess.Popen(["flock", path, "sh", "-c", f"ln -s $$ $1.held; {HOLDER}", path, f"{MARK_FOLDER}/{fault}"]); marker(fault + ".held")
    waiters = [subprocess.Popen(["sh", "-c", it, path], start_new_session=True) for it in WAITERS]
    until(lambda: all(is_waiting(it.pid) for it in waiters)), time.sleep(0.5), mark(fault + ".start"); job = marker(fault)
    lose_locks(fault); ends = [it.wait() for it in waiters]; assert was_killed(holder.pid, "flock") and -signal.SIGKILL not in ends
    fcntl.flock(rival, fcntl.LOCK_EX), save(f"{M[1]}/{fault}", b"new"), mark(fault + ".go"), until(lambda: is_dead(job))
    print(f"{fault}: the waiters ended with {ends}, and the file has {(found := os.pread(rival, 3, 0))}")
    return found != b"new"
del M[2:]
run(lambda: any([is_spoiled(it) for it in ("fence", "pause", "crash", "stop")]), "--size", "1G")
