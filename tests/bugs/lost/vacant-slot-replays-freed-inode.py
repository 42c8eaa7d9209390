# needs: kind=busy cores=4 seconds=30
"""A node deletes files that are open elsewhere, and unmounts. The caretaker frees them for its slot, but its turn ends before they have left its journal, and
its recall of their pages is slow. The first node mounts again, and the inodes' sectors go to new files, which are synced. The caretaker then crashes, and its
replay writes the freed inodes over the new ones. Right: the new files stay.
With `nocrash` the caretaker lives, and does the same by its own writes in place. With `control` its recalls are prompt."""
from tools import *
CONFIG, held, is_slow = ("--config", DIR + "/cluster.toml"), [], threading.Event()
def mount(node): assert gw("up", DIR, "--only", f"node-{node}").returncode == 0; until(lambda: os.path.ismount(M[node]))
def mount_caretaker():                                           # in a thread of its own, so that the filter is for this one node
    intercept_recalls(lambda answer: held.append(answer) if is_slow.is_set() else answer()), mount(0)
def main():
    for node in range(4): stop(f"node-{node}")
    starter = threading.Thread(target=mount_caretaker); starter.start(), starter.join(), time.sleep(3), start()
    for folder in "/old", "/new": os.mkdir(M[2] + folder)
    for n in range(300): open(f"{M[2]}/old/{n}", "w").write("old")
    time.sleep(2.5)                                              # these pauses keep the files from becoming hot
    keepers, last = [os.open(f"{M[3]}/old/{n}", os.O_RDONLY) for n in range(300)], [f"{M[0]}/old/{n}" for n in range(280, 284)]
    readers, watcher = [os.open(path, os.O_RDONLY) for path in last], libc.inotify_init()
    for path in last: assert libc.inotify_add_watch(watcher, path.encode(), 2) > 0      # so that the kernel keeps their pages
    sectors = {os.fstat(file).st_ino % 2**41 for file in readers}; time.sleep(2.5)
    for n in range(300): os.unlink(f"{M[1]}/old/{n}")
    stop("node-1"), time.sleep(3)
    for file in readers: assert os.sendfile(os.memfd_create("out"), file, 0, 3) == 3; os.close(file)
    time.sleep(9)
    if "control" not in sys.argv: is_slow.set()
    os.kill(pid("node-2"), signal.SIGSTOP)                       # it has the inodes' groups, and is not fenced for so short a pause
    os.kill(pid("node-3"), signal.SIGTERM)                       # which closes the files
    until(lambda: len(held) == 4, 3.5) if is_slow.is_set() else time.sleep(2)
    mount(1), os.kill(pid("node-2"), signal.SIGCONT), time.sleep(2)
    frames = []
    for path in (f"/new/{n}" for n in range(60000) if len(frames) < len(sectors)):
        os.mknod(M[1] + path)
        if os.stat(M[1] + path).st_ino % 2**41 in sectors: save(M[1] + path, b"frame"), frames.append(path)
    stop("node-1"); assert not (dead := logged("marked dead")), dead
    if "nocrash" in sys.argv: [answer() for answer in held], is_slow.clear(), time.sleep(2)
    else: os.kill(pid("node-0"), signal.SIGKILL), is_slow.clear(), until(lambda: logged("fencing done"))
    lost = {path: found for path in frames if (found := attempt(lambda: open(M[2] + path).read())) != "frame"}
    print(f"{len(held)} recalls were held; of {len(frames)} synced files, these are lost: {lost}")
    leave_only_the_store(); print(*[line for line in gw("fsck", *CONFIG).stdout.splitlines() if "in use" in line])
    return lost
run(main, "--size", "1G")
