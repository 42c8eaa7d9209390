# needs: kind=waits cores=2 seconds=34 gigabytes=5
"""Many programs each remove a directory from one folder. The store's answers are 0.15 s late, so each holds the folder's lock in the kernel for under a second,
and nobody's time seems to run out. Right: every call ends within 30 s."""
from watch import *
from slow_link import delay_store
CALLS = 250
began, ended = Figures(CALLS), Figures(CALLS)
def remove(n):
    began[n] = time.monotonic(); attempt(os.rmdir, f"{M[0]}/folder/{n}"); ended[n] = time.monotonic()
def main():
    for n in range(CALLS): os.makedirs(f"{M[0]}/folder/{n}")
    delay_store(0.15)
    for n in range(CALLS): fork(lambda: remove(n))
    longest = lambda: max((ended[n] or time.monotonic()) - began[n] if began[n] else 0 for n in range(CALLS))
    within(33, lambda: longest() > 31 or all(ended))
    print(f"{sum(map(bool, ended))} of {CALLS} calls have ended, and the longest has taken {longest():.1f} s", *logged("marked dead")[:1], sep="\n")
    return longest() > 30 and not logged("marked dead")
run(main)
