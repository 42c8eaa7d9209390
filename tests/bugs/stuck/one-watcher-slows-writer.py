# needs: kind=waits cores=2 seconds=6
"""Looks at a growing file from another node, as by `ls -l`, make each later write of its only writer wait for the disk. Right: a look costs one handoff, so the writer still needs no disk after it."""
from rig import *
def main():
    file, block = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY), bytes(4096)
    for turn in range(1, 6):
        os.write(file, block); assert os.stat(M[1] + "/frame").st_size == turn * 4096
    os.write(file, block)
    store = pid("store"); os.kill(store, signal.SIGSTOP)
    resume = threading.Timer(2, os.kill, [store, signal.SIGCONT]); resume.start()
    began = time.time(); os.write(file, block); took = time.time() - began
    print(f"with the store paused, a write took {took:.3f} s"); resume.join()
    return took > 1.5
del M[2:]
run(main)
