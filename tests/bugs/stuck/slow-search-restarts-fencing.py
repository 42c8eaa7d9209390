# needs: kind=waits cores=2 seconds=35
"""Under `up`, a node's three processes are killed, and nothing can read its mount. The search for readers looked at each descriptor of each thread
of the machine, here those of an unrelated program, and took over 4 s. That ended the fencer's turn, and the search was thrown away.
Only a member's own second turn is longer, so the fencing went round all the nodes first, at 6 s each. Other nodes got EIO meanwhile.
Right: no other program delays the proof."""
from tools import *
M[:] = [f"{DIR}/mnt/{n}" for n in range(6)]
def main():
    def renderer():
        files = [os.open("/dev/null", os.O_RDONLY) for _ in range(5000)]
        [threading.Thread(target=time.sleep, args=(999,)).start() for _ in range(200)], time.sleep(999)
    stop("node-3"); three = start_traced("node-3")
    save(f"{M[3]}/frame", b"x"), fork(renderer), time.sleep(1)
    signal_all(three, signal.SIGSTOP), signal_all(three, signal.SIGKILL); began = time.time()
    outcome = attempt(lambda: os.stat(f"{M[0]}/frame").st_size)
    print(f"a stat on a healthy node gave {outcome} after {time.time() - began:.1f} s")
    print(len(logged("handing a duty back")), "turns had run out by then")
    return outcome == "EIO"
run(main)
