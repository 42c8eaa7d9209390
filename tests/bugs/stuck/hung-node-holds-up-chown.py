# needs: kind=waits cores=2 seconds=10
"""A daemon's pool of blocking threads hangs, while it renews its lease and gives up its locks. A program there has set a file's times. A `chown` of that
file on another node takes effect, waits for 25 s, and gives EIO. Right: the hung node is fenced, and the call returns 0.
The node then stays out while it hangs."""
from tools import *
def main():
    save(M[1] + "/scene", b""); file = os.open(M[0] + "/scene", os.O_RDONLY); os.chmod(M[1] + "/scene", 0o664); time.sleep(0.5)
    tracer = fork(lambda: hang_notifiers(pid("node-0"))); time.sleep(0.5)
    fork(lambda: (os.utime(file), time.sleep(60)) and 0); time.sleep(0.3)   # only a look at this thread can show that it has its reply
    began = time.time(); answer = attempt(os.chown, M[1] + "/scene", 1000, 1000); took = time.time() - began
    owner, fenced = attempt(lambda: os.stat(M[2] + "/scene").st_uid), logged("marked dead")
    print(f"chown gave {answer} after {took:.1f} s, and the owner is {owner}", *fenced[:1])
    if fenced: until(lambda: logged("staying out until the kernel answers", "node-0"))
    os.kill(tracer, signal.SIGKILL)
    return answer == "EIO" and owner == 1000 and not fenced
run(main)
