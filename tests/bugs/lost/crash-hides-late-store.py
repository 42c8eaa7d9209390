# needs: kind=waits cores=2 seconds=10
"""Another node takes a mapped page during a direct read into it, and the node crashes just after that read has returned. The file had been struck off the list of those at risk,
so its next `fsync` succeeded without the bytes. Right: they are there, or the sync fails."""
from pins import *
def main():
    start_source(); daemon = pid("node-0")
    read_late(mapping := create("table"), NEW, lambda: (first_page("table"), time.sleep(2.5), os.kill(daemon, signal.SIGSTOP)))
    os.kill(daemon, signal.SIGKILL), until(lambda: logged("member removed", "master")), start()
    ends = attempt(os.fsync, os.open(M[0] + "/table", os.O_RDONLY)), first_page("table")[:4]
    print(ends)
    return ends == (None, OLD[:4])
del M[2:]
run(main, "--size", "1G")
