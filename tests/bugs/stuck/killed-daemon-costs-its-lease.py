# needs: kind=waits cores=2 seconds=10
"""A daemon is killed just after its kernel has been given names, attributes and pages. Another node then changes all of them, and has to wait 2 s for the lease.
Right: it waits for under 1.5 s, and from then on no call on the dead mount gives anything old. So too if the supervisor is killed with the daemon."""
from tools import *
def trial(node, with_supervisor):
    name = f"/d{node}"; here, there = M[node] + name, M[0] + name
    os.mkdir(there), save(there + "/file", b"old"), save(there + "/doomed", b""), save(there + "/unopened", b""), os.mkdir(there + "/inner")
    file, folder, path = os.open(here + "/file", os.O_RDONLY), os.open(here, os.O_RDONLY), os.open(here + "/unopened", os.O_PATH)
    # What a node holds exclusively has a short timeout, which its supervisor lists apart from the long ones.
    save(there + "/touched", b""), os.utime(here + "/touched"); touched = os.open(here + "/touched", os.O_PATH)
    view = mmap.mmap(file, 3, mmap.MAP_SHARED, mmap.PROT_READ)
    def is_missing():
        try: os.stat("new", dir_fd=folder)
        except FileNotFoundError: return True
    looks = {"read": lambda: os.pread(file, 3, 0) == b"old", "fstat": lambda: os.fstat(path).st_size == 0, "stat": lambda: os.stat(here + "/unopened").st_size == 0,
             "fstat of its own": lambda: os.fstat(touched).st_size == 0,
             "a name": lambda: os.stat("doomed", dir_fd=folder), "a missing name": is_missing, "a listing": lambda: "doomed" in os.listdir(folder),
             "a mapping": lambda: wait(fork(lambda: int(view[:] != b"old"))) == 0, "a folder's mode": lambda: os.stat(here + "/inner").st_mode & 0o777 == 0o777}
    def old_answers():
        for what, look in looks.items():
            with contextlib.suppress(OSError):
                if look(): yield what
    # The timeouts must be fresh, or they would run out by themselves.
    assert list(old_answers()) == list(looks); time.sleep(2); assert list(old_answers()) == list(looks)
    daemon = pid(f"node-{node}"); supervisor = int(open(f"/proc/{daemon}/task/{daemon}/children").read().split()[0]); began = time.time()
    if with_supervisor: os.kill(daemon, signal.SIGSTOP), os.kill(supervisor, signal.SIGKILL)
    os.kill(daemon, signal.SIGKILL)
    os.pwrite(os.open(there + "/file", os.O_WRONLY), b"new", 0); waited = time.time() - began
    os.truncate(there + "/touched", 1), os.truncate(there + "/unopened", 1), os.rename(there + "/doomed", there + "/new"), os.chmod(there + "/inner", 0o700)
    print(f"waited {waited:.2f} s; old answers:", old := list(old_answers()))
    return waited > 1.5 or old
run(lambda: any([trial(1, False), trial(2, True)]))
