# needs: kind=waits cores=2 seconds=25
"""A node with scratch disks inside its volume loses all its processes while a job is on its way to one. The kernel unmounts that before the next node has started, so its place is not sealed.
Another is deeper than a path can be long. Then the next node never lets a program in.

Right: each place gives `ENOTCONN`, and the rest of the volume works (P138, P19). A disk that the operator has unmounted leaves nothing behind."""
from tools import *

FARM, LOG, DEEP = "/dev/shm/farm", "/dev/shm/farm.log", ["d" * 250] * 20


def log_has(pattern: str) -> list[str]: return re.findall(pattern, open(LOG).read())
def about(path: str) -> str: return attempt(lambda: open(path, errors="replace").read())
def mount_scratch(path: str) -> None: os.mkdir(path); assert libc.mount(b"none", path.encode(), b"tmpfs", 0, None) == 0; save(path + "/tiles", b"tiles")
def has_mount(name: str) -> bool: return f" {FARM}/{name} " in open("/proc/self/mounts").read()
def is_recorded(name: bytes) -> bool: return any(name in open(path, "rb").read().split(b"\0") for path in glob.glob("/run/glockworks/*.mounts"))


def settle(condition) -> None:
    with contextlib.suppress(TimeoutError): until(condition, 10)


def look_deep_down():
    os.chdir(FARM)
    for name in DEEP: os.chdir(name)
    return attempt(os.listdir, "scratch")


def main():
    os.mkdir(FARM), subprocess.run(["mount.glockworks", DIR, FARM, "-o", f"_netdev,name=render-07,log={LOG}"], executable=BIN, env={**os.environ, "RIG_MARK": "render"}, check=True, timeout=90)
    os.chdir(FARM)
    for name in DEEP: os.mkdir(name), os.chdir(name)
    mount_scratch("scratch"), os.chdir("/"), mount_scratch(FARM + "/spare"), mount_scratch(FARM + "/scratch"), settle(lambda: is_recorded(b"scratch"))
    assert libc.umount(f"{FARM}/spare".encode()) == 0; settle(lambda: not is_recorded(b"spare"))

    # The kernel must check the name, but not the folder that it is in.
    outwait_timeouts(), os.stat(FARM)
    marked = [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/environ") if "RIG_MARK=render" in about(path)]
    node = [it for it in marked if "\0tend\0" not in about(f"/proc/{it}/cmdline")]; signal_all(node, signal.SIGSTOP)
    job = fork(lambda: attempt(os.stat, FARM + "/scratch/tiles") and 0)
    until(lambda: about(f"/proc/{job}/wchan") == "request_wait_answer" or ") Z " in about(f"/proc/{job}/stat"))
    signal_all(sorted(node, reverse=True), signal.SIGKILL), wait(job)   # the daemon last, since its end wakes the others
    print("the walk has", "left" if has_mount("scratch") else "unmounted", "the disk")

    until(lambda: len(log_has(" joined ")) >= 2 and attempt(os.listdir, FARM) != "ENOTCONN", 90)
    found = attempt(os.listdir, FARM + "/scratch"), attempt(look_deep_down), attempt(os.listdir, FARM + "/spare"); print(found)
    return found != ("ENOTCONN", "ENOTCONN", [])


del M[1:]
run(main, "--size", "1G")
