# needs: kind=waits cores=2 seconds=40
"""A node's append fails in an outage. Long after that, its next one loses a race to another node's, and the log stays quiet. It gets `EIO`.
Right: the append succeeds, as any other that loses a race does. With CONTROL=1 there is no outage."""
from failed_appends import *


def lose_a_race(node: int, file: int, rival: int) -> int | str:
    """The kernel places this node's append while its daemon is paused, and the rival's gets in first."""
    os.write(rival, b"before\n"), time.sleep(0.5)
    daemon = pid(f"node-{node}")
    with ThreadPoolExecutor(2) as pool:
        os.kill(daemon, signal.SIGSTOP)
        loser = pool.submit(attempt, os.write, file, b"loser %d\n" % node); time.sleep(0.1)
        winner = pool.submit(os.write, rival, b"winner\n"); time.sleep(0.2)
        os.kill(daemon, signal.SIGCONT)
        return winner.result() and loser.result()


def main() -> bool:
    files = open_hot_log()
    if not os.environ.get("CONTROL"):
        with failed_appends(files): pass
    read_log_when_settled(), time.sleep(5)   # by now no host would take a failed append
    rival = os.open(M[3] + "/log", os.O_WRONLY | os.O_APPEND)
    for node, file in enumerate(files):
        answer = lose_a_race(node, file, rival); print(f"node {node}'s append gave {answer}")
        if answer == "EIO":
            until(lambda: logged("refused an append that followed a failed write", f"node-{node}"))
            line = b"loser %d\n" % node
            assert os.write(file, line) == len(line) and open(M[3] + "/log", "rb").read().count(line) == 1
            return True
        assert isinstance(answer, int)
    return False


run(main)
