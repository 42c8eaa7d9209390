# needs: kind=waits cores=2 seconds=8
"""All masters are away, and a program opens a file for writing and closes it, again and again. Each open leaves a claim waiting in the daemon, which grows
by kilobytes. Right: a file that has been closed costs nothing."""
from tools import *
def main():
    save(M[0] + "/log", b""); path = f"/proc/self/fd/{os.open(M[0] + '/log', os.O_PATH)}"    # needs no directory's lock
    size = lambda: int(re.search(r"RssAnon:\s*(\d+)", open(f"/proc/{pid('node-0')}/status").read())[1]) / 1024
    before = size(); signal_all([pid(f"master-{n}") for n in range(3)], signal.SIGSTOP)
    for _ in range(10_000): os.close(os.open(path, os.O_WRONLY))
    growth = size() - before; print(f"the daemon grew by {growth:.1f} MiB")
    return growth > 10
del M[1:]
run(main)
