# needs: kind=waits cores=2 seconds=30
"""Four nodes open one new log with O_CREAT at the same moment. The losers take the directory's lock only to find the name there,
which turns it hot, so the kernels ask for every walk through it. Right: walks are cached again, as after one node's create."""
from counts import *

WALKS = 50


def requests_of_walks(top, makers):
    def walk():
        for _ in range(WALKS):
            [os.stat(f"{mount}/{top}/shaders") for mount in M], time.sleep(0.02)
    walk()
    at_once([lambda mount=mount: os.close(os.open(f"{mount}/{top}/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)) for mount in M[:makers]])
    walk(), walk()
    return cost("node_calls_total", walk)


def main():
    races = [f"race{n}" for n in range(5)]                       # one node may be through before another has looked
    for top in "alone", *races:
        os.makedirs(f"{M[0]}/{top}/shaders")
    time.sleep(11)
    alone = requests_of_walks("alone", 1)
    for top in races:
        raced = requests_of_walks(top, len(M))
        print(f"{WALKS * len(M)} walks made {alone} requests after one create, and {raced} after a race")
        if raced > max(WALKS * len(M), 3 * alone):
            return True
    return False


run(main, "--metrics")
