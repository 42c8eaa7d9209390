# needs: kind=busy cores=4 seconds=5
"""A crashed node is started again while a program watches its mount point from a namespace that the mount propagates to, as in a container.
The second time, the kernel seems unable to attach a mount beneath another, as before Linux 6.5.
Right: the bare folder never shows, the new mount works there, and nothing stays mounted once the node has stopped."""
from rig import *
MOVE_MOUNT, BENEATH, CLONE_NEWNS, MS_REC, MS_SLAVE = 429, 0x200, 0x20000, 1 << 14, 1 << 19
def as_on_an_old_kernel():
    load, if_equal, if_any, answer = 0x20, 0x15, 0x45, 0x06
    steps = [(load, 0, 0, 0), (if_equal, 0, 3, MOVE_MOUNT), (load, 0, 0, 48), (if_any, 0, 1, BENEATH),
             (answer, 0, 0, 0x50000 | errno.EINVAL), (answer, 0, 0, 0x7fff0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    assert libc.prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0
def main():
    point, bare, seen, stop = "/dev/shm/shared/farm", 0, 1, 2
    os.mkdir("/dev/shm/shared"); subprocess.run(["mount", "--make-shared", "-t", "tmpfs", "none", "/dev/shm/shared"], check=True); os.mkdir(point)
    open(M[0] + "/scene", "w").close(); counts = mmap.mmap(-1, 3)
    mount = lambda prepare: subprocess.Popen([BIN, "mount", point, "--name=extra", "--config", DIR], stderr=subprocess.DEVNULL, preexec_fn=prepare)
    daemon = mount(None); until(lambda: os.path.exists(point + "/scene"))
    def watch():
        assert libc.unshare(CLONE_NEWNS) == 0 and libc.mount(None, b"/", None, MS_REC | MS_SLAVE, None) == 0
        while not counts[stop]:
            try: os.close(os.open(point + "/scene", os.O_RDONLY)); counts[seen] = 1
            except OSError as error: counts[bare] |= error.errno == errno.ENOENT
    watcher = fork(watch); until(lambda: counts[seen])
    for prepare in None, as_on_an_old_kernel:
        daemon.kill(); daemon.wait(); until(lambda: not os.path.exists(point + "/scene")); time.sleep(0.5); counts[seen] = 0
        daemon = mount(prepare); until(lambda: counts[seen], 60)
    counts[stop] = 1; assert wait(watcher) == 0
    daemon.terminate(); assert daemon.wait() == 0
    left = [line for line in open("/proc/self/mounts") if point in line]
    print("the bare folder showed:", bool(counts[bare]), "; still mounted:", left)
    return counts[bare] or left
run(main)
