# needs: kind=busy cores=4 seconds=12
"""`syncfs` returns 0 without the node having committed. A crash then loses the changes that it covered.
Right: they survive. Each kind of change is the last on a node of its own, since committing it would cover all before it."""
from tools import *
def write(path, data, flags=0): os.write(os.open(path, os.O_WRONLY | flags), data)
def allocate(path, mode, length): assert libc.fallocate(os.open(path, os.O_RDWR), mode, ctypes.c_long(0), ctypes.c_long(length)) == 0
def contents(path): return open(path, "rb").read()
def store(path): views.append(mmap.mmap(os.open(path, os.O_RDWR), 3)); views[-1][:] = b"new"
def heat(path):
    files = [os.open(it, os.O_WRONLY) for it in (path, M[0] + "/hot")]
    for _ in range(300):
        for file in files: os.pwrite(file, b"old", 0)
views, is_new = [], lambda it: contents(it)[:3] == b"new"
KINDS = {   # the change, and whether it is there
    "create": (lambda it: os.open(it + "2", os.O_CREAT), lambda it: os.path.exists(it + "2")),
    "mkdir": (lambda it: os.mkdir(it + "2"), lambda it: os.path.isdir(it + "2")),
    "link": (lambda it: os.link(it, it + "2"), lambda it: os.path.exists(it + "2")),
    "rename": (lambda it: os.rename(it, it + "2"), lambda it: os.path.exists(it + "2")),
    "unlink": (os.unlink, lambda it: not os.path.exists(it)),
    "touch": (lambda it: os.utime(it, (7, 7)), lambda it: os.stat(it).st_mtime == 7),
    "truncate": (lambda it: os.truncate(it, 1), lambda it: contents(it) == b"o"),
    "setxattr": (lambda it: os.setxattr(it, "user.a", b"new"), lambda it: attempt(os.getxattr, it, "user.a") == b"new"),
    "allocate": (lambda it: allocate(it, 0, 1 << 20), lambda it: os.stat(it).st_size == 1 << 20),
    "punch": (lambda it: allocate(it, 3, 4096), lambda it: contents(it)[:3] == bytes(3)),
    "append": (lambda it: write(it, b"new", os.O_APPEND), lambda it: contents(it)[-3:] == b"new"),
    "write": (lambda it: write(it, b"new"), is_new), "store": (store, is_new), "hot": (lambda it: write(it, b"new"), is_new)}
def main():
    nodes = dict(zip(KINDS, range(1, len(M))))
    path = lambda kind, node: f"{M[node]}/hot" if kind == "hot" else f"{M[node]}/{kind}/file"
    for kind, node in nodes.items(): os.makedirs(os.path.dirname(path(kind, node)), exist_ok=True), save(path(kind, node), b"old" + bytes(8189))
    heat(path("hot", nodes["hot"]))
    for kind, node in nodes.items():
        top = os.open(M[node], os.O_RDONLY); KINDS[kind][0](path(kind, node))
        assert libc.syncfs(top) == 0; os.kill(pid(f"node-{node}"), signal.SIGKILL)
    lost = [kind for kind in KINDS if not KINDS[kind][1](path(kind, 0))]
    print(f"of {len(KINDS)} kinds of change that syncfs had confirmed, these were lost:", lost)
    return lost
M[:] = [f"{DIR}/mnt/{n}" for n in range(len(KINDS) + 1)]
run(main)
