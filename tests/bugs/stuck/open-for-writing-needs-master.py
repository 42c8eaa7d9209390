# needs: kind=waits cores=2 seconds=32
"""All masters are away, and a node truncates a file whose lock it has, and opens it for writing. Each call waits for a master, and gives EIO.
Right: the node goes on with the locks that it has. And however long the masters stay away, no other node can run the file afterwards while it is open."""
from tools import *
def main():
    program, masters = open("/bin/true", "rb").read(), [pid(f"master-{n}") for n in range(3)]
    save(M[0] + "/program", program); path = f"/proc/self/fd/{os.open(M[0] + '/program', os.O_PATH)}"    # needs no directory's lock
    signal_all(masters, signal.SIGSTOP)
    truncate, writer = attempt(os.truncate, path, len(program)), attempt(os.open, path, os.O_WRONLY)
    print(f"the truncate gives {truncate}, and the open {writer}")
    if truncate or isinstance(writer, str): return True
    time.sleep(27), signal_all(masters, signal.SIGCONT)          # longer than one request to a master lasts
    until(lambda: not attempt(os.chmod, M[1] + "/program", 0o755), 90)
    run = attempt(subprocess.call, M[1] + "/program"); print("the exec gives", run)
    if run == 0: attempt(os.fstat, writer)                       # by its end, the node knows whether it has been fenced
    if logged("incarnation is over", "node-0"): return print("the node was fenced, which takes its locks for a while")
    return run == 0
run(main)
