# needs: kind=waits cores=2 seconds=25
"""A workstation sends no sync for a name or a mode, since NFS makes each answer one. The gateway committed those changes, but did not have them noted,
so after a crash of everything a copy of the store that lacked them was believed. Right: each is answered only once it is recorded.

Here no master has room for its notes, and etcd is frozen, so nothing can be recorded until etcd goes on."""
from gateway import *
from power import KEEPERS, kill_together, within
MASTERS, FULL, DONE = KEEPERS[1:], "/dev/shm/full", "/dev/shm/answered"
del M[2:]
CHANGES = {"mkdir": lambda desk, top: nfs.nfs_mkdir(desk, top + b"/new"),
           "rename": lambda desk, top: nfs.nfs_rename(desk, top + b"/old", top + b"/new"),
           "unlink": lambda desk, top: nfs.nfs_unlink(desk, top + b"/old"),
           "truncate": lambda desk, top: nfs.nfs_truncate(desk, top + b"/old", WIDE(1)),
           "utimes": lambda desk, top: nfs.nfs_utimes(desk, top + b"/old", None)}
def main():
    gateway, desk = start_ganesha(), ctypes.c_void_p(nfs.nfs_init_context())
    assert nfs.nfs_mount(desk, b"127.0.0.1", b"/farm") == 0
    for name in *CHANGES, "punch": assert nfs.nfs_mkdir(desk, f"/by-nfs/{name}".encode()) == 0; make(f"/by-nfs/{name}/old", b"frame")
    os.mkdir(DONE), os.mkdir(FULL), sh("mount", "-t", "tmpfs", "-o", "size=4k,mode=755", "none", FULL, check=True), save(FULL + "/ballast", bytes(4096))
    for name in MASTERS:
        kill_together([name]), os.unlink(f"{DIR}/{name}.notes"), os.symlink(f"{FULL}/{name}", f"{DIR}/{name}.notes")
        gw("up", DIR, "--only", name).check_returncode(), until(lambda: logged("cannot write its notes", name))
    until(lambda: "All is well" in gw("status", "--config", DIR).stdout)
    def change(name):
        # This libnfs cannot punch, so the script does as the server would.
        if name == "punch": outcome = libc.fallocate(os.open(gateway.mount + "/by-nfs/punch/old", os.O_WRONLY), 3, WIDE(0), WIDE(2))
        else: outcome = CHANGES[name](desk, f"/by-nfs/{name}".encode())
        assert outcome == 0, outcome
        os.mknod(f"{DONE}/{name}")
    unrecorded = []
    for name in *CHANGES, "punch":
        os.kill(pid("etcd-0"), signal.SIGSTOP), (changer := threading.Thread(target=change, args=(name,), daemon=True)).start()
        changer.join(1), unrecorded.extend({name} & set(os.listdir(DONE)))
        os.kill(pid("etcd-0"), signal.SIGCONT), changer.join(120); assert name in os.listdir(DONE)
    print("answered, and recorded nowhere:", unrecorded)
    return unrecorded
run_gateway(main)
