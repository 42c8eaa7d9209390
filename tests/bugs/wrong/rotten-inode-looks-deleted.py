# needs: kind=waits cores=2 seconds=15
"""The store's own disk rots the inode of a directory that a program is in, and later the root's. A third is zeroed, unknown to the store. Each is taken for removed: it lists as empty with no error,
its synced files give ENOENT, and `tar` makes an empty archive of the volume and exits with 0.
Right: a rotten inode gives EIO (P54, P296). With CONTROL=1 nothing rots."""
from tools import *
def spoil(address):
    if not os.environ.get("CONTROL"): rot(address + 100, b"rot")
def is_wrong(folder, name):
    listing, found = attempt(os.listdir, folder), attempt(lambda: bool(os.stat(f"{folder}/{name}")))
    print(f"{folder} lists as {listing}, and a look for {name} gives {found}")
    assert listing in ([], [name], "EIO") and found in ("ENOENT", True, "EIO")
    return listing == [] or found == "ENOENT"
def main():
    os.mkdir(M[0] + "/shots"), os.chdir(M[1] + "/shots"), os.mkdir(M[0] + "/sets"); held = os.open(M[1] + "/sets", os.O_RDONLY); time.sleep(3)
    shots, sets, root = (os.stat(M[0] + name).st_ino % 2**41 * 512 for name in ("/shots", "/sets", ""))
    save(M[0] + "/shots/frame", b"frame"), save(M[0] + "/sets/wall", b"wall"), stop("node-0"), time.sleep(3)   # node 1 must read the inode again, and the store has put it in place
    spoil(shots); in_use = is_wrong(".", "frame"); os.fchdir(held), os.close(held)
    if not os.environ.get("CONTROL"): poke(sets, bytes(512))
    wiped = is_wrong(".", "wall"); os.chdir("/")
    leave_only_the_store(), spoil(root)
    subprocess.Popen([BIN, "up", DIR]), until(lambda: f" {M[0]} " in open("/proc/self/mounts").read())   # `up` waits for a root that answers
    at_root = is_wrong(M[0], "shots")
    archive = subprocess.run(["tar", "cvf", "/dev/null", "-C", M[0], "."], capture_output=True, text=True, timeout=60)
    print(f"tar exits with {archive.returncode}, and has {archive.stdout.split()}")
    return in_use or wiped or at_root
del M[2:]
run(main, "--size", "1G")
