# needs: kind=waits cores=2 seconds=10
"""The store is in a subvolume of btrfs, and the snapshot's command makes a read-only copy. `snapshot create` failed, since it could not remove the copy's reserve.
Right: it succeeds, and the store makes itself a reserve that the snapshot does not share (P53)."""
from tools import *
import fcntl, re
HOST = "/dev/shm/host"


def has_own_reserve():
    with open(HOST + "/store/reserve") as file: found = fcntl.ioctl(file, 0xc020660b, struct.pack("QQIIII", 0, 1 << 62, 0, 0, 1, 0) + bytes(56))   # FIEMAP
    return struct.unpack_from("I", found, 20)[0] and not struct.unpack_from("I", found, 72)[0] & 0x2000


def main():
    gw("down", DIR).check_returncode(), os.mkdir(HOST)
    subprocess.run(f"truncate -s 700M {HOST}.img && mkfs.btrfs -q {HOST}.img >/dev/null && mount -o loop {HOST}.img {HOST} && btrfs -q subvolume create {HOST}/store", shell=True, check=True)
    os.unlink(DIR + "/formatted"), shutil.rmtree(DIR + "/etcd-0")   # so that the store makes its own files there
    text = open(DIR + "/cluster.toml").read()
    for name in "store", "snapshots": text = text.replace(f'folder = "{name}"', f'folder = "{HOST}/{name}"')
    for key, value in ("create", """'btrfs -q subvolume snapshot -r "$SOURCE" "$TARGET"'"""), ("hold_seconds", "10"):
        text = re.sub(f"(?m)^{key} = .*\n", "", text).replace("\n[snapshots]\n", f"\n[snapshots]\n{key} = {value}\n")
    with open(DIR + "/cluster.toml", "w") as file: file.write(text)
    start(), until(has_own_reserve)
    taken = gw("snapshot", "create", "monday", "--config", DIR); print(taken.stdout, taken.stderr)
    if taken.returncode: assert "Read-only" in taken.stderr; return True
    assert os.path.getsize(HOST + "/snapshots/monday/disk/reserve"), "the copy has no reserve to share"
    until(has_own_reserve)


del M[1:]
run(main, "--size", "1G")
