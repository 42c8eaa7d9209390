# needs: kind=waits cores=2 seconds=14
"""A node that has a log open only to append is paused, and every other node's appends wait for it. Right: they go on, with one writer or with several, and the paused node's positions are right again once it is back."""
from rig import *
def main():
    longest = 0
    for name, writers in ("cold", 1), ("hot", 2):
        idle, *files = [os.open(f"{top}/{name}", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in (M[3], *M[:writers])]
        for file in files * 20: os.write(file, b"0123456789")
        daemon = pid("node-3"); os.kill(daemon, signal.SIGSTOP)
        resume = threading.Timer(3, os.kill, [daemon, signal.SIGCONT]); resume.start()
        began = time.time()
        for file in files * 20: os.write(file, b"0123456789")
        longest = max(longest, took := time.time() - began); print(f"the appends to the {name} log took {took:.2f} s")
        resume.join(); time.sleep(2)
        os.write(idle, b"0123456789"); assert os.lseek(idle, 0, os.SEEK_CUR) == 400 * writers + 10
    return longest > 2
run(main)
