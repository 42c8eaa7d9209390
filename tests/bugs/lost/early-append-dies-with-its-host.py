# needs: kind=waits cores=3 seconds=12
"""A log's host answers appends before their commit, and is killed. Right: every line of the other nodes is there, where its writer's position said."""
from rig import *
def append(node, name, line):
    file = os.open(f"{M[node]}/{name}", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.write(file, line); end = os.lseek(file, 0, os.SEEK_CUR); os.close(file)
    return node, end, line
def main():
    wrong = 0
    # Each node is killed in turn, until one has been the host and had appends that were not committed.
    for attempt in range(12):
        victim, name = attempt % 3, f"log{attempt}"
        placed = [append(turn % 3, name, b"%8d" % turn) for turn in range(15)]
        placed += [append(node, name, b"%8d" % (15 + node)) for node in range(3) if node != victim]   # the host's own append commits all
        os.kill(pid(f"node-{victim}"), signal.SIGKILL)
        log = open(f"{M[victim - 1]}/{name}", "rb").read()
        wrong += sum(node != victim and log[end - 8:end] != line for node, end, line in placed)
        if wrong or logged("put back"):
            print(wrong, "lines were lost or had moved;", *logged("put back"))
            return wrong
        start()
    assert False, "no host died with appends that were not committed"
del M[3:]
run(main)
