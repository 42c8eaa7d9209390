# needs: kind=waits cores=2 seconds=7
"""A node from fstab has its daemon, supervisor and undertaker killed together, while a thread of theirs waits for a page whose read the daemon had taken.
That thread keeps the connection open, so the reader cannot be killed, and the next node finds the mount point in use.
Right: the reader gets an error, and the volume comes back by itself."""
from proofs import *
import select
PIDFD_GETFD, READ, HIDDEN_END = 438, 15, 1 << 62
def take_a_read(daemon):
    """As if the daemon had read the request just before it was paused."""
    number = next(int(it.split("/")[-1]) for it in glob.glob(f"/proc/{daemon}/fd/*") if attempt(os.readlink, it) == "/dev/fuse")
    device = libc.syscall(PIDFD_GETFD, os.pidfd_open(daemon), number, 0); assert device >= 0
    while True:
        assert select.select([device], [], [], 10)[0]
        if struct.unpack_from("II", os.read(device, 2 << 20))[1] == READ: return os.close(device)
def main():
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    farm, ask, answer = "/dev/shm/farm", os.pipe(), os.pipe(); os.mkdir(farm)
    subprocess.run(["mount.glockworks", DIR, farm, "-o", "_netdev,name=extra,log=/run/node.log"], executable=BIN, check=True, env={**os.environ, "RIG_MARK": "extra"})
    text = lambda path: attempt(lambda: open(path, errors="replace").read())
    marked = [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/environ") if "RIG_MARK=extra" in text(path)]
    part = lambda word: next(it for it in marked if word in text(f"/proc/{it}/cmdline"))
    daemon, supervisor, undertaker = part("glockworks\0mount\0"), part("glockworks\0supervise"), part("undertaker")
    save(M[1] + "/scene", b""); os.truncate(M[1] + "/scene", HIDDEN_END - 1)
    def reader():
        view = mmap.mmap(os.open(farm + "/scene", os.O_RDONLY), 4095, prot=mmap.PROT_READ, offset=HIDDEN_END - 4096); view.madvise(mmap.MADV_RANDOM)
        libc.prctl(4, 0, 0, 0, 0), os.write(answer[1], b"."), os.read(ask[0], 1), view[0]
    child = fork(reader); os.read(answer[0], 1)
    expect_no_proof(), signal_all([supervisor, daemon], signal.SIGSTOP); until(lambda: all("State:\tT" in text(f"/proc/{it}/status") for it in (supervisor, daemon)))
    os.write(ask[1], b"."); take_a_read(daemon); os.kill(supervisor, signal.SIGCONT)
    until(lambda: "emptying the kernel's cache" in text("/run/node.log")); time.sleep(2)   # to hide the file's end, it now waits for that page
    signal_all([undertaker, supervisor], signal.SIGSTOP); signal_all([undertaker, supervisor, daemon], signal.SIGKILL)
    try: until(lambda: text("/run/node.log").count(" joined ") == 2 and os.waitpid(child, os.WNOHANG)[0], 30)
    except TimeoutError:
        print("30 s later, the log ends:", text("/run/node.log").splitlines()[-2:])
        return True
    until(lambda: os.path.exists(farm + "/scene"))
run(main)
