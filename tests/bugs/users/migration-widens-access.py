# needs: kind=waits cores=2 seconds=8
"""A show is moved in by `mv`, `cp -a`, `rsync -aHAX` and `tar --acls`. Without access control lists, a list's mask became the group's bits, and barred users were let in.
Right: another node shows the same lists, and refuses and admits the same users, before and after a restart and an fsck."""
from rig import *
MOVERS = {"cp": "cp -a show {}", "rsync": "rsync -aHAX show {}", "tar": "tar c --acls show | tar x --acls -C {}", "mv": "mv show {}"}
def sh(command, where): return subprocess.run(command, shell=True, check=True, cwd=where, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
def survey(top):
    names = ["show", "show/bid", "show/plate", "show/crowd"]
    readers = [(name, user) for name in names for user in (1001, 1002, 3000) if wait(fork(lambda: int(os.access(f"{top}/{name}", os.R_OK)), user)) == 1]
    return readers, sh("getfacl -n " + " ".join(names), top)
def main():
    old, crowd = "/dev/shm/old", ",".join(f"u:{user}:r" for user in range(2600, 3107))  # The longest list that a kernel passes on.
    os.mkdir(old)
    sh("mkdir -m 755 show; cd show; echo x | tee bid plate crowd; chown -R 1000:1002 .; chmod 600 bid crowd; chmod 644 plate;"
       f"setfacl -m u:1001:rw bid && setfacl -m u:3000:- plate && setfacl -m {crowd} crowd && setfacl -dm g:1001:rwx .", old)
    expected = survey(old)
    assert not {("show/bid", 1002), ("show/plate", 3000)} & set(expected[0])
    for name, command in MOVERS.items():
        os.mkdir(f"{M[0]}/{name}")
        if complaint := sh(command.format(f"{M[0]}/{name}"), old): return print(name, "says", complaint) or True
    changed = [name for name in MOVERS if survey(f"{M[1]}/{name}") != expected]
    gw("down", DIR).check_returncode(), gw("fsck", "--config", DIR).check_returncode(), start()
    changed += [name for name in MOVERS if survey(f"{M[1]}/{name}") != expected]
    print("these changed who may read:", changed)
    return changed
del M[2:]
run(main, "--size", "1G")
