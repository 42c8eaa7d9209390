# needs: kind=waits cores=2 seconds=20
"""A folder is open to all but one group. A member's removal is resumed on a machine that does not list her in that group, so the worker went without it, and deleted what she may not.
Right: the files stay, and the removal counts as failed."""
from tools import *

USER, FREELANCE = 1001, 777
# She may be unable to enter its folder.
PROGRAM = os.open(BIN, os.O_RDONLY)


def add_line(file, line):
    """Only this script's own mounts see it."""
    copy = "/dev/shm/" + os.path.basename(file)
    save(copy, open(file, "rb").read() + line.encode() + b"\n"), subprocess.run(["mount", "--bind", copy, file], check=True)


def as_user(*command):
    return subprocess.run(command, user=USER, group=USER, extra_groups=[FREELANCE], cwd="/", pass_fds=[PROGRAM], capture_output=True, text=True)


def main():
    add_line("/etc/passwd", f"ada:x:{USER}:{USER}::/:/bin/sh"), add_line("/etc/group", f"freelance:x:{FREELANCE}:")
    shot = M[0] + "/show/shot"
    os.makedirs(shot + "/approved", 0o777), os.mkdir(M[0] + "/.removals", 0o1777)
    for number in range(10): os.mknod(f"{shot}/scratch-{number}")
    save(shot + "/approved/final.exr", b"final"), subprocess.run(["setfacl", "-m", f"g:{FREELANCE}:r-x", shot + "/approved"], check=True)
    assert "Permission denied" in as_user("rm", "-f", M[1] + "/show/shot/approved/final.exr").stderr

    # She may start no further process, so her own worker never runs.
    assert "cannot start on it" in as_user("prlimit", "--nproc=1", f"/proc/self/fd/{PROGRAM}", "remove", M[1] + "/show/shot").stderr
    until(lambda: "waiting" in gw("remove", "--status", M[2]).stdout)
    find = lambda: glob.glob(M[3] + "/show/.removing-*/approved/final.exr")
    assert find()
    gw("remove", "--resume", M[2]).check_returncode()
    print(gw("remove", "--status", M[2]).stdout.strip(), "\nwhat she may not delete:", find() or "it is gone")
    return not find() or "failed" not in gw("remove", "--status", M[2]).stdout or bool(glob.glob(M[3] + "/show/.removing-*/scratch-*"))


run(main)
