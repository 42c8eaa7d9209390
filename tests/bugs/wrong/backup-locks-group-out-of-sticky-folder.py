# needs: kind=waits cores=2 seconds=15
"""A backup and a restore by the manual's steps left `group::---` on each sticky folder with an access control list, since rsync counts on its `chmod` to give those rights back.
Right: the folder's group can read it after the restore."""
from tools import *
BACKUPS, VIEW, NEW, MEMBER = "/dev/shm/backups", "/dev/shm/view", "/dev/shm/new", 54321
MANUAL = open(os.path.dirname(sys.modules["rig"].__file__) + "/../../docs/backup.md").read()
ACCESS = "system.posix_acl_access"
LIST = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in [(1, 7, -1), (2, 5, 777), (4, 7, -1), (16, 7, -1), (32, 0, -1)])


def follow(title: str, **names: str) -> None:
    names |= {"GLOCKWORKS_CONFIG": DIR, "BACKUPS": BACKUPS, "VIEW": VIEW, "PATH": os.path.dirname(BIN) + ":" + os.environ["PATH"]}
    subprocess.run(MANUAL.split(f"```sh\n# {title}\n")[1].split("```")[0], shell=True, check=True, env=os.environ | names)


def member_can_read(top: str) -> bool:
    return wait(fork(lambda: int(attempt(lambda: open(top + "/drop/plate").read()) == "plate"), MEMBER)) == 1


def main() -> bool:
    subprocess.run(["sed", "-i", r"s/^\(# \)\?hold_seconds = .*/hold_seconds = 10/", DIR + "/cluster.toml"], check=True), os.mkdir(VIEW), os.mkdir(BACKUPS)
    folder = M[0] + "/drop"
    os.mkdir(folder), os.chown(folder, 0, MEMBER), os.chmod(folder, 0o3770), os.setxattr(folder, ACCESS, LIST)
    save(folder + "/plate", b"plate"), os.fsync(os.open(folder, os.O_RDONLY))
    assert member_can_read(M[0])
    follow("Back up the files", NAME="monday")
    gw("up", NEW, "--nodes=1", "--size=1G").check_returncode(), follow("Restore the files", MOUNT=NEW + "/mnt/0")
    for top in M[0], BACKUPS + "/latest", NEW + "/mnt/0":
        rights = dict(entry[:2] for entry in struct.iter_unpack("<HHi", os.getxattr(top + "/drop", ACCESS)[4:]))
        print(f"{top}/drop has the mode {os.stat(top + '/drop').st_mode & 0o7777:o}, and its group the rights {rights[4]}")
    assert open(NEW + "/mnt/0/drop/plate").read() == "plate"
    return not member_can_read(NEW + "/mnt/0")


del M[1:]
run(main, "--size", "1G")
