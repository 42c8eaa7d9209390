# needs: kind=busy cores=2 seconds=34 gigabytes=5
"""As `long-queue-outlasts-deadline`, but the programs get next to no processor for 2 s, late in the queue's life.
The daemon hears from none of them meanwhile, and takes the queue to have ended. Right: every call ends within 30 s."""
from watch import *
from slow_link import delay_store
CALLS = 250
began, ended = Figures(CALLS), Figures(CALLS)
def remove(n):
    began[n] = time.monotonic(); attempt(os.rmdir, f"{M[0]}/folder/{n}"); ended[n] = time.monotonic()
def hog(core):
    os.sched_setaffinity(0, [core]), os.nice(-20)
    time.sleep(max(0, began[0] + 20 - time.monotonic()))
    while time.monotonic() < began[0] + 22: pass
def main():
    core = max(os.sched_getaffinity(0))
    for n in range(CALLS): os.makedirs(f"{M[0]}/folder/{n}")
    delay_store(0.15)
    callers = [fork(lambda: remove(n)) for n in range(CALLS)]
    assert within(10, lambda: all(began))
    for _ in range(8): fork(lambda: hog(core))
    time.sleep(max(0, began[0] + 19.5 - time.monotonic()))
    def confine(cores, policy):
        for pid in callers: attempt(os.sched_setaffinity, pid, cores), attempt(os.sched_setscheduler, pid, policy, os.sched_param(0))
    confine([core], os.SCHED_IDLE), time.sleep(max(0, began[0] + 22 - time.monotonic())), confine(os.sched_getaffinity(0), os.SCHED_OTHER)
    longest = lambda: max((ended[n] or time.monotonic()) - began[n] for n in range(CALLS))
    within(15, lambda: longest() > 31 or all(ended))
    print(f"{sum(map(bool, ended))} of {CALLS} calls have ended, and the longest has taken {longest():.1f} s", *logged("marked dead")[:1], sep="\n")
    return longest() > 30 and not logged("marked dead")
run(main)
