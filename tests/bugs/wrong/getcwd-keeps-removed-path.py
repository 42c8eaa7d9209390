# needs: kind=waits cores=2 seconds=4
"""A node is paused for 3 s, which gets nobody fenced, while another removes a directory that a program there works in. After the `rmdir` has returned,
`getcwd` still gives its path. Right: it gives ENOENT."""
from tools import *
def main():
    os.mkdir(M[1] + "/work"), os.chdir(M[0] + "/work")
    for path in M[1], M[1] + "/work": os.utime(path)             # so that the paused node has no lock on either
    os.kill(pid("node-0"), signal.SIGSTOP); (timer := threading.Timer(3, os.kill, (pid("node-0"), signal.SIGCONT))).start()
    began = time.time(); os.rmdir(M[1] + "/work"); answer = attempt(os.getcwd)
    print(f"the rmdir took {time.time() - began:.1f} s, and getcwd then gave {answer}"); timer.join()
    return answer != "ENOENT"
run(main)
