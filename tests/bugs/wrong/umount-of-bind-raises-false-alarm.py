# needs: kind=waits cores=2 seconds=6
"""A volume is bound to a second folder, and nothing is lost. `umount` of a read-only bind said that changes may be lost, and so did that of any bind of a dead mount.
Right: it succeeds. It still fails for a bind of a mount whose daemon has died with changes."""
from tools import *
def unmount(top): return subprocess.run(["umount.glockworks", top], executable=BIN).returncode
def bind(top, name, *options):
    os.mkdir(place := "/dev/shm/" + name), subprocess.run(["mount", "--bind", *options, top, place], check=True)
    return place
def crash(node): os.kill(pid(f"node-{node}"), signal.SIGKILL), until(lambda: attempt(os.statvfs, M[node]) == "ENOTCONN")
def main():
    save(M[0] + "/frame", b"data")
    with open(M[0] + "/frame", "r+b") as file, mmap.mmap(file.fileno(), 4) as view:
        view[:] = b"work"; ends = {"read-only": unmount(bind(M[0], "read-only", "-o", "ro"))}
    time.sleep(0.5)                                              # for the release, which nothing waits for
    dead, lossy = bind(M[0], "dead"), bind(M[1], "lossy")
    subprocess.run(["sync", "-f", M[0]], check=True), crash(0)
    ends["dead"] = unmount(dead)
    view = mmap.mmap(os.open(M[1] + "/frame", os.O_RDWR), 4); view[:] = b"lost"
    crash(1); assert unmount(lossy), "a loss went unreported"
    print(ends)
    return any(ends.values())
del M[2:]
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
run(main, "--size", "1G")
