# needs: kind=busy cores=4 seconds=23
"""The daemon is killed while it lends a processor to a starved program. A filter holds the call that would end the loan, so that the kill comes in time.
Right: the program soon has its own policy again."""
from watch import *
USER, CORE = 54321, [max(os.sched_getaffinity(0))]
def starved():
    file = os.open(M[0] + "/texture", os.O_RDONLY); os.sched_setaffinity(0, CORE); os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True: attempt(os.pread, file, 1, 0), attempt(os.stat, M[0] + "/texture"), time.sleep(0.001)
def main():
    programs, borrowers = [], []
    def judge(_, arguments, answer):
        if arguments[0] in programs and arguments[1] == os.SCHED_IDLE and not borrowers: borrowers.append(arguments[0])
        else: answer()
    stop("node-0"), intercept(144, judge); processes = start_traced("node-0")
    save(M[1] + "/texture", bytes(4096))
    def writer():
        while True: attempt(save, M[1] + "/texture", b"x"), time.sleep(0.01)
    programs += [fork(starved, USER) for _ in range(4)]
    others = [fork(writer)] + [fork(lambda: spin(CORE), USER) for _ in range(4)]
    is_lent = within(20, lambda: borrowers)
    # The argument `all` kills the supervisor and the undertaker too. No gain was measured. It is off because that is a test of its own,
    # loan-outlives-undertaker.py, which gives it. journal/bugs/loan-outlives-undertaker.md covers the bug.
    if is_lent and "all" in sys.argv: signal_all(processes, signal.SIGSTOP), signal_all(processes, signal.SIGKILL)
    # The argument `pause` stops the daemon and does not kill it. No gain was measured. It is off because that is a test of its own,
    # loan-outlasts-paused-daemon.py, which gives it. journal/bugs/loan-outlives-daemon.md covers the bug.
    elif is_lent: os.kill(pid("node-0"), signal.SIGSTOP if "pause" in sys.argv else signal.SIGKILL)
    is_kept = is_lent and not within(10, lambda: os.sched_getscheduler(borrowers[0]) == os.SCHED_IDLE)
    signal_all(programs + others, signal.SIGKILL); print(f"a loan was given: {is_lent}; it was kept: {is_kept}")
    return is_kept
run(main)
