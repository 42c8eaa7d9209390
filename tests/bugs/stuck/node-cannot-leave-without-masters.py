# needs: kind=waits cores=2 seconds=20
"""Every master has been away for some seconds when the nodes are stopped. Each waited 20 s for the answer to a request that nobody wanted any more,
gave up with its slot taken, and was fenced later. Right: they leave, and what they had closed is there."""
from going_back import *
M.append(DIR + "/mnt/1")
def main():
    for number, point in enumerate(M): save(f"{point}/{number}", b"frame")
    kill_together(MASTERS)
    # Every few seconds, each node but the caretaker tries for the caretaker's lock.
    time.sleep(8), signal_all([pid("node-0"), pid("node-1")], signal.SIGTERM)
    until(lambda: len(logged(" left ", "node") + logged("incarnation is over", "node")) >= 2, 120)
    print(*(stuck := logged("incarnation is over", "node")), sep="\n")
    if stuck: return True
    until(lambda: all(attempt(lambda: open(f"/proc/{pid(node)}/stat").read().split()[2]) in ("ENOENT", "ESRCH", "Z") for node in ("node-0", "node-1")))
    start()
    assert [open(f"{M[0]}/{number}").read() for number in range(2)] == ["frame"] * 2
    return False
run(main, "--size", "1G")
