# needs: kind=busy cores=2 seconds=10
"""A master stands still for 2.4 s while every node makes files, and reads another's. A third of all locks wait for it.
Right: its shards move before it wakes, nobody is fenced, and every file is whole."""
from tools import *
def main():
    until(lambda: len(logged("master takes its share")) >= 3); time.sleep(1); end = time.time() + 5
    def work(node):
        for turn in range(10**6):
            save(f"{M[node]}/{node}-{turn}", b"%d" % turn); assert open(f"{M[node - 1]}/{node}-{turn}").read() == str(turn)
            if time.time() > end: return
            time.sleep(.01)
    workers = [fork(lambda: work(node)) for node in range(len(M))]; time.sleep(1)
    os.kill(pid("master-1"), signal.SIGSTOP), time.sleep(2.4); moved = logged("its shards move"); os.kill(pid("master-1"), signal.SIGCONT)
    assert not any(map(wait, workers)) and not logged("marked dead")
    print(*moved, sep="\n")
    return not any('master="master-1"' in line for line in moved)
run(main)
