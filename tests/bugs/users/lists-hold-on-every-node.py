# needs: kind=busy cores=3 seconds=10
"""Access control lists change on one node while the others have them cached, in a quiet directory and in one that all nodes keep hot.
Right: once the change has returned, every node shows, enforces and hands down just what tmpfs does."""
from rig import *
OWNER, GUEST, NAMES = 1000, 1001, ["system.posix_acl_access", "system.posix_acl_default"]
CHANGES = ["setfacl -m u:1001:rwx", "setfacl -dm u:1001:r,o::-", "chmod g-w", "setfacl -m u:1001:-", "setfacl -x u:1001 -m g:1001:rwx", "chmod 2770",
           "setfacl -dm g:7:rwx", "setfacl -k", "setfacl -dm u::rwx,g::rwx,o::r", "setfacl -b"]
def outcome(call, *arguments):
    try: return call(*arguments)
    except OSError as error: return errno.errorcode[error.errno]
def lists(file): return [outcome(os.getxattr, file, name) for name in NAMES]
def tries(folder, name):
    attempts = [os.access(folder, os.W_OK), outcome(os.chdir, folder) is None, outcome(os.stat, folder + "/old") != "EACCES",
                outcome(os.listdir, folder) != "EACCES", outcome(os.mknod, name) is None, outcome(os.unlink, name) is None]
    return sum(allowed << bit for bit, allowed in enumerate(attempts))
def survey(folder, held, name):
    seen = [lists(held), wait(fork(lambda: tries(folder, f"{folder}/guest-{name}"), GUEST)), os.fstat(held).st_mode]
    unnamed = os.open(folder, os.O_TMPFILE | os.O_RDWR, 0o666)
    for kind, make in enumerate([lambda path: open(path, "x").close(), os.mkdir, os.mkfifo]):
        make(path := f"{folder}/{name}-{kind}")
        seen += [lists(path), os.stat(path).st_mode]
    seen += [lists(unnamed), os.fstat(unnamed).st_mode]
    os.close(unnamed)
    return seen
def churn(path):
    while True: open(path, "x").close(), os.unlink(path)
def main():
    wrong = 0
    for place in ("quiet", "hot"):
        folders = [f"{top}/{place}" for top in ["/dev/shm", *M]]
        for folder in folders[:2]: os.mkdir(folder), os.chmod(folder, 0o770), os.chown(folder, OWNER, 5), os.mknod(folder + "/old")
        os.umask(0o027)
        held = [os.open(folder, os.O_RDONLY) for folder in folders]
        churners = [fork(lambda: churn(f"{folder}/churn-{n}"), OWNER) for n, folder in enumerate(folders[1:]) if place == "hot"]
        for step, change in enumerate(CHANGES * 2):
            for folder in (folders[0], folders[1 + step % len(M)]): subprocess.run([*change.split(), folder], check=True, user=OWNER * (step % 3 > 0), group=OWNER, extra_groups=[])
            for look in range(2):
                local, *nodes = [survey(folder, held[n], f"{step}-{look}-{n}") for n, folder in enumerate(folders)]
                for seen in nodes:
                    if seen != local: wrong += 1; print(f"{place}, after {change}:\n  {seen}\n  but tmpfs has {local}")
                time.sleep(0.1 * bool(churners))  # A change ends the deferral, so the second look is at a directory that is hot again.
        for churner in churners: os.kill(churner, signal.SIGKILL); wrong += wait(churner) != -signal.SIGKILL
    return wrong
del M[3:]
run(main, "--size", "1G")
