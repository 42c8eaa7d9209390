# needs: kind=waits seconds=20
"""A backup that is made by docs/backup.md's "Back up the files" has the wrong bytes under a name that another file of the same size and time has taken. Nothing fails or warns.

Frames of one size come out of a `tar`, which keeps whole seconds. After a backup they are renumbered with `mv`. No program changes a file, or sets a time again.
Every later backup has the old frame under each name that stayed in use, and so has the restored volume. One frame is then in none of them.
Right: a backup that is made and restored by the manual's steps has every file of its snapshot (P172), and any but the latest can be deleted (P332).
Cause: rsync's --link-dest goes by name, size and time of modification, and a rename changes neither of the last two.
Likewise two names of one file that are parted by `cp -p` and `mv` stay linked.
With CONTROL=1 each frame has a second of its own."""
from tools import *
import io, tarfile
BACKUPS, VIEW, NEW = "/dev/shm/backups", "/dev/shm/view", "/dev/shm/new"
MANUAL = open(os.path.dirname(sys.modules["rig"].__file__) + "/../../docs/backup.md").read()
FRAMES = [1001, 1002, 1003]


def follow(title, **names):
    names |= {"GLOCKWORKS_CONFIG": DIR, "BACKUPS": BACKUPS, "VIEW": VIEW, "PATH": os.path.dirname(BIN) + ":" + os.environ["PATH"]}
    subprocess.run(MANUAL.split(f"```sh\n# {title}\n")[1].split("```")[0], shell=True, check=True, env=os.environ | names)


def delivery():
    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w") as archive:
        for frame in FRAMES:
            entry = tarfile.TarInfo(f"plate.{frame}.dpx")
            entry.size, entry.mtime = 8192, 1_700_000_000 + (frame if os.environ.get("CONTROL") else 0)
            archive.addfile(entry, io.BytesIO(b"%d" % frame * 2048))
    return packed.getvalue()


def frames_in(folder):
    return {name: open(f"{folder}/{name}").read(4) for name in sorted(os.listdir(folder)) if name.endswith(".dpx")}


def main():
    subprocess.run(["sed", "-i", r"s/^\(# \)\?hold_seconds = .*/hold_seconds = 10/", DIR + "/cluster.toml"], check=True), os.mkdir(VIEW), os.mkdir(BACKUPS)
    sync = lambda: subprocess.run(["sync", "-f", M[0]], check=True)
    subprocess.run(["tar", "--extract", "--directory", M[0]], input=delivery(), check=True), sync()
    save(M[0] + "/take", b"good"), os.link(M[0] + "/take", M[0] + "/twin"), os.link(M[0] + "/take", M[0] + "/parted\n one"), sync()
    follow("Back up the files", NAME="monday")
    if not os.environ.get("CONTROL"): subprocess.run("cp -p take draft && mv draft parted*", shell=True, check=True, cwd=M[0])
    for frame in reversed(FRAMES): os.rename(f"{M[0]}/plate.{frame}.dpx", f"{M[0]}/plate.{frame + 1}.dpx")
    sync(), follow("Back up the files", NAME="tuesday")
    gw("up", NEW, "--nodes=1", "--size=1G").check_returncode(), follow("Restore the files", MOUNT=NEW + "/mnt/0")
    live, restored = frames_in(M[1]), frames_in(NEW + "/mnt/0")
    print("the volume:", live, "\nrestored:  ", restored)
    assert live == {f"plate.{frame + 1}.dpx": str(frame) for frame in FRAMES} and list(restored) == list(live)
    links = [[os.stat(f"{mount}/{name}").st_nlink for name in ["take", "twin", "parted\n one"]] for mount in [M[1], NEW + "/mnt/0"]]; print("links:", links)
    return restored != live or links[0] != links[1]


run(main, "--size", "1G")
