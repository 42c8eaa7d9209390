# needs: kind=waits cores=2 seconds=10
"""Under `up`, a program maps a file through an overlay, as in a container. Its node's three processes are killed together. The search for readers
misses it, the locks move, and the mapping shows old data for good. Right: another node's fsynced write waits until the mapping is gone.
FAULT=abort has root abort the mount instead. READER=ring splices from a file that only an io_uring holds. CONTROL=1 maps the file with no overlay."""
from proofs import *
from power import Program, mapping


def main():
    stop("node-0"); machine = start_traced("node-0")
    os.mkdir(M[1] + "/assets"), save(M[1] + "/assets/scene", b"old"); folder = M[0] + "/assets"
    begin = registered_with_a_ring if os.environ.get("READER") == "ring" else mapping
    if begin is mapping and not os.environ.get("CONTROL"):
        subprocess.run(f"mkdir upper work view && mount -t overlay none -o lowerdir={folder},upperdir=upper,workdir=work view", shell=True, check=True, cwd="/dev/shm")
        folder = "/dev/shm/view"
    reader = Program(lambda: begin(folder + "/scene")); assert reader.first == "old"

    if os.environ.get("FAULT") == "abort": libc.umount2(M[0].encode(), 1)   # MNT_FORCE
    else: signal_all(machine, signal.SIGSTOP), signal_all(machine[::-1], signal.SIGKILL)
    change = Change(save, M[1] + "/assets/scene", b"new"); within(3, lambda: change.is_done)
    has_returned, seen = change.is_done, reader.sees()
    print("another node's fsynced write has returned:", has_returned, "; the program sees", seen)
    os.kill(reader.process, signal.SIGKILL), libc.umount2(b"/dev/shm/view", 2), change.must_end()
    return has_returned and seen == "old"


use_nodes(2)
run(main, "--size", "1G")
