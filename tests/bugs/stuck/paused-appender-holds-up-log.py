# needs: kind=waits cores=2 seconds=7
"""A node that has a busy log open only to append is paused, and every other node's appends wait for it. Right: only the very last one waits, and the paused node's next position is right."""
from rig import *
def main():
    idle, *files = [os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M]
    for file in files * 20: os.write(file, b"0123456789")
    daemon, over, done = pid("node-0"), threading.Event(), []
    def append(file):
        while not over.is_set(): done.append(os.write(file, b"0123456789"))
    racers = [threading.Thread(target=append, args=[file]) for file in files]
    os.kill(daemon, signal.SIGSTOP)
    for racer in racers: racer.start()
    time.sleep(1.5); count = len(done); print(count, "appends returned during the pause")
    over.set(); os.kill(daemon, signal.SIGCONT)
    for racer in racers: racer.join()
    os.write(idle, b"0123456789"); assert os.lseek(idle, 0, os.SEEK_CUR) == 600 + sum(done) + 10
    return count < 10
run(main)
