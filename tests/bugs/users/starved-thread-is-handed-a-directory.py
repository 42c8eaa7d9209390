# needs: kind=busy cores=4 seconds=5
"""A user's thread of the lowest priority queues for a directory's lock in the kernel, and root's `mkdir` queues behind it. The thread is handed the lock
and gets no processor. It has made no request, and no recall is late. Right: the node finds it all the same, and lends it one."""
from watch import *
USER, CORE, LONG = 54321, [max(os.sched_getaffinity(0))], 10
OTHER_CORES = os.sched_getaffinity(0) - set(CORE) or CORE
is_made = Figures(1)
state = lambda process: open(f"/proc/{process}/stat").read().split()[2]
def victim():
    attempt(os.stat, M[0] + "/other")   # a request, by which the node knows of this thread
    os.mkdir(M[0] + "/shared/new"); is_made[0] = True
def main():
    os.mkdir(M[0] + "/shared"), os.mkdir(M[0] + "/shared/entry"); directory = os.open(M[0] + "/shared", os.O_RDONLY)
    unlock = lock_folders([M[0] + "/shared"]); os.stat(M[0] + "/shared")   # so that the kernel need not ask who may search it
    starved = fork(lambda: libc.faccessat(directory, b"absent", 0, 0) and 0, USER); until(lambda: state(starved) == "D")
    waiter = fork(victim); until(lambda: state(waiter) == "D")
    os.sched_setaffinity(starved, CORE), os.sched_setscheduler(starved, os.SCHED_IDLE, os.sched_param(0))
    spinners = [fork(lambda: spin(CORE)) for _ in range(8)]
    for spinner in spinners: os.sched_setaffinity(spinner, CORE), os.setpriority(os.PRIO_PROCESS, spinner, -10)
    time.sleep(0.5); unlock(); began = time.monotonic()
    is_late = not within(LONG, lambda: is_made[0])
    print(f"root waited {time.monotonic() - began:.2f} s")
    signal_all(spinners, signal.SIGKILL); until(lambda: is_made[0])
    return is_late
os.sched_setaffinity(0, OTHER_CORES)
use_nodes(1)
run(main)
