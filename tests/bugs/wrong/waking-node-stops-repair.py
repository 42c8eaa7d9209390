# needs: kind=waits cores=4 seconds=7
"""A repair has fenced a paused node, and has marked the volume. The node wakes, joins again, and fenced the repair before it found the mark and gave up.
Right: the node gives up, and the repair finishes."""
from tools import *
def main():
    os.mkdir(M[0] + "/shots"); sector = os.stat(M[0] + "/shots").st_ino % 2**41
    leave_only_the_store(), start(), flip(sector * 512 + 100), os.kill(pid("node-0"), signal.SIGSTOP)
    held, woken, started = threading.Event(), threading.Event(), []
    def judge(thread, arguments, answer):
        if peek(52, 1) != b"\0": held.set(), woken.wait()        # the mark
        answer()
    def begin():                                                 # in a thread of its own, so that the filter is for this one child
        intercept(46, judge), started.append(subprocess.Popen([BIN, "fsck", "--config", DIR, "--repair", "--yes", "--fence-crashed"]))   # sendmsg
    starter = threading.Thread(target=begin); starter.start(), starter.join(); assert held.wait(60)
    os.kill(pid("node-0"), signal.SIGCONT), until(lambda: logged("has not finished", "node-0")), woken.set()
    return started[0].wait(60) != 0
del M[1:]
run(main, "--size", "1G")
