# needs: kind=busy cores=4 seconds=4
"""A node follows another's move of a directory by a rename through its own mount. The mount point may by then lead elsewhere, or be read-only,
or the directory's parent may be covered. Right: a program inside the directory has the new `..` and path in each case."""
from tools import *


def run_helper(name, *words):
    assert subprocess.run([name, *words], executable=BIN, timeout=90).returncode == 0


def mount(*words):
    subprocess.run(["mount", *words], check=True)


def unmounted(point, case):
    run_helper("umount.glockworks", "-l", point)


def read_only_and_unmounted(point, case):
    run_helper("mount.glockworks", DIR, point, "-o", "remount,ro"), unmounted(point, case)


def read_only_folder(point, case):
    mount("-o", "remount,bind,ro", point)


def under_one_of_its_folders(point, case):
    mount("--bind", f"{point}/{case}/other", point)


def covered_parent(point, case):
    mount("-t", "tmpfs", "none", f"{point}/{case}/todo")


def is_wrong(change, kind):
    case = f"{change.__name__}-{kind}".replace("_", "-")
    point, bind, there = f"/dev/shm/{case}", f"/dev/shm/{case}-bind", f"{M[0]}/{case}"
    for folder in point, bind, f"{there}/todo/job", f"{there}/done", f"{there}/other":
        os.makedirs(folder)
    run_helper("mount.glockworks", DIR, point, "-o", f"log=/run/{case}.log,name={case}")
    mount("--bind", point, bind), os.chdir(f"{bind}/{case}/todo/job"), change(point, case)
    os.rename(f"{there}/todo/job", f"{there}/done/result")
    try:
        seen = os.stat("..").st_ino == os.stat(f"{there}/done").st_ino, os.getcwd()
    except OSError as error:
        seen = error
    os.chdir("/"), print(f"{case}: {seen}")
    return seen != (True, f"{bind}/{case}/done/result")


def main():
    mount("-t", "tmpfs", "none", "/run")
    changes = unmounted, read_only_and_unmounted, read_only_folder, under_one_of_its_folders, covered_parent
    wrong = [is_wrong(change, "loop") for change in changes]
    return any(wrong)


del M[1:]
run(main, "--node-memory", "64M")
