# needs: kind=busy cores=4 seconds=6
"""One program looks a name up, and keeps busy. Another on its node removes the name, and finds it missing. A second node then links the same file under that
name again, and the first still gives ENOENT for it. Right: the name is there once the link has returned."""
from tools import *
TRIALS = 30
def trial(there, here):
    heard, told = os.pipe()
    def look_and_spin():
        assert attempt(os.mkdir, here + "/g") == "EEXIST"    # whose last request is the lookup
        os.write(told, b".")
        while True: pass                                     # so the node needs two ticks to see that it has run
    looker = fork(look_and_spin); os.close(told); assert os.read(heard, 1)
    os.unlink(here + "/g"); assert attempt(os.lstat, here + "/g") == "ENOENT"
    os.link(there + "/f", there + "/g")
    is_missing = attempt(os.lstat, here + "/g") == "ENOENT"
    os.kill(looker, signal.SIGKILL), wait(looker)
    return is_missing
def main():
    for here in [f"{M[1]}/{number}" for number in range(TRIALS)]:
        os.mkdir(here), save(here + "/f", b"x"), os.link(here + "/f", here + "/g"), os.stat(here + "/g")
    time.sleep(0.5)                                          # a name earns its timeout by age
    stale = sum(trial(f"{M[0]}/{number}", f"{M[1]}/{number}") for number in range(TRIALS))
    print(f"{stale} of {TRIALS} times, the name was missing after another node's link had returned")
    return stale > 0
run(main)
