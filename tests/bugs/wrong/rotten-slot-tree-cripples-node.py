# needs: kind=waits cores=2 seconds=20
"""A node deletes files that another has open, and unmounts, so its slot keeps a list of them. The store's own disk rots a block of that list.
Each node that takes the slot then gives EIO for every deletion and truncate of sound files, and `status` says that all is well. A remount takes the same slot.
Right: damage fails only its own object (P54), and a node passes over a damaged slot. With CONTROL=1 nothing rots."""
from tools import *
def mount_both(): gw("up", DIR, "--nodes", "2").check_returncode()
def errors(name):
    path = f"{M[0]}/{name}"
    calls = {"write": lambda: save(path, bytes(9000)), "truncate": lambda: os.truncate(path, 1), "unlink": lambda: os.unlink(path), "statfs": lambda: os.statvfs(M[0])}
    failed = [what for what, call in calls.items() if attempt(call) == "EIO"]
    print(f"in slot {slot_of('node-0')} these give EIO: {failed}; status ends with {gw('status', '--config', DIR).stdout.splitlines()[-1]!r}")
    return failed
def main():
    slot = (16 << 20) + slot_of("node-0") * 512
    for n in range(100): save(f"{M[0]}/{n}", b"scratch")
    mount_both(); held = [os.open(f"{DIR}/mnt/1/{n}", os.O_RDONLY) for n in range(100)]
    for n in range(100): os.unlink(f"{M[0]}/{n}")
    stop("node-0"), time.sleep(3)                                 # the store puts its log in place
    owner = peek(slot)[32:40]
    nodes = [at for at in addresses_of(b"GWtn") if peek(at)[24:40] == struct.pack("<Q", at) + owner]; assert nodes
    if not os.environ.get("CONTROL"):
        for at in nodes: rot(at + 100, b"rot")
    mount_both(); first = errors("first")
    stop("node-0"), mount_both(); second = errors("second")
    print(len(nodes), "blocks;", *logged("damaged", "node-0")[:1])
    return first or second
del M[1:]
run(main, "--size", "1G")
