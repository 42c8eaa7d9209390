# needs: kind=waits cores=2 seconds=10
"""A node's daemon is frozen until it has been fenced, while another removes a directory that a program there works in. After the `rmdir` has returned,
`getcwd` still gives its path. Right: it gives an error."""
from watch import *
def main():
    os.mkdir(M[1] + "/work"), os.chdir(M[0] + "/work")
    for path in M[1], M[1] + "/work": os.utime(path)             # so that the frozen node has no lock on either
    os.kill(pid("node-0"), signal.SIGSTOP); os.rmdir(M[1] + "/work"); answer = attempt(os.getcwd); os.kill(pid("node-0"), signal.SIGCONT)
    print("getcwd gave", answer); assert within(60, lambda: attempt(os.getcwd) == "ENOENT"), "it never caught up"
    return answer == M[0] + "/work"
run(main)
