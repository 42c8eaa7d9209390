# needs: kind=waits cores=2 seconds=4
"""One flipped bit in a journal's last record is taken for a torn write. The fsynced file that it holds is lost, and nothing says so.
Right: the file survives, or the replay reports the damage."""
from tools import *
def main():
    slot = slot_of("node-0"); os.mkdir(M[0] + "/shots")
    for n in range(5): save(f"{M[0]}/shots/{n}", b"frame %d" % n)
    os.kill(pid("node-0"), signal.SIGSTOP); time.sleep(0.2)
    flip(records(slot)[-1] + 50); os.kill(pid("node-0"), signal.SIGKILL)
    until(lambda: logged("member removed", "master") or logged("recovery failed"))
    if logged("recovery failed"): return print("the replay refused the journal")
    found = attempt(lambda: open(M[1] + "/shots/4", "rb").read()); print("the last fsynced file gives", found)
    return found != b"frame 4"
run(main, "--size", "1G")
