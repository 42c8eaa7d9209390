# needs: kind=waits cores=2 seconds=38
"""With no fence agent, a node's three processes are killed together, and it is mounted again. The dead one's locks wait for proof, since a program still maps its file.
`glockworks fence NODE` then fences only the new, healthy mount, says "its locks are free" and exits with 0. The locks are still held.
Right: it returns when the node's locks are free (P70), or says why they are not.
Cause: of the members with that name it takes the live one, and waits only for that.
With CONTROL=1 no program maps a file, so there is proof."""
from tools import *


def main():
    stop("node-0"); machine = start_traced("node-0"); save(M[0] + "/scene", b"old"); ready = os.pipe()
    def reader():
        view = mmap.mmap(os.open(M[0] + "/scene", os.O_RDONLY), 3, prot=mmap.PROT_READ); os.write(ready[1], view[:3]), time.sleep(400)
    if not os.environ.get("CONTROL"): fork(reader); assert os.read(ready[0], 3) == b"old"
    dead = re.search(r"member=(\d+)", logged("joined", "node-0")[-1])[1]
    is_removed = lambda: any(dead in line for line in logged("its locks are free", "master"))
    signal_all(machine, signal.SIGSTOP), signal_all(machine[::-1], signal.SIGKILL)
    until(lambda: logged("locks wait for proof") or is_removed())
    joins = len(logged("joined", "node-0")); gw("up", DIR, "--only", "node-0").check_returncode(); until(lambda: len(logged("joined", "node-0")) > joins)
    fence = gw("fence", "node-0", "--config", DIR); print(fence.stdout, fence.stderr)
    return fence.returncode == 0 and not is_removed()


run(main, "--size", "1G")
