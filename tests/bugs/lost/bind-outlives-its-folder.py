# needs: kind=busy cores=4 seconds=65
"""`umount /mnt/farm` succeeds while a container has a bind of it, and the node serves on (as after `umount -l`). But it reaches
its own kernel by that path, which now leads elsewhere. In the container, a file that another node rewrites gives EIO, `..` and
getcwd are wrong, and another node's fsynced appends turn to zeros. A mount that is still served must be as right as before."""
from rig import *
from appends_beside_stores import zeroed

HOST, HERE, THERE, USER = "/dev/shm/farm", "/dev/shm/container", M[1], 54321


def helper(name, *words):
    return subprocess.run([name, *words], executable=BIN, timeout=90).returncode == 0


def rewritten():
    os.close(os.open(f"{THERE}/scene", os.O_CREAT)), os.open(f"{HERE}/scene", os.O_RDONLY)
    for text in (b"a" * 100000, b"b" * 10):
        with open(f"{THERE}/scene", "wb") as file:
            file.write(text)
        try:
            seen = open(f"{HERE}/scene", "rb").read()
        except OSError as error:
            seen = error
    print(f"a file that another node made shorter reads as {seen!r:.60}")
    return seen != text


def moved():
    os.makedirs(f"{THERE}/todo/job"), os.mkdir(f"{THERE}/done"), os.chdir(f"{HERE}/todo/job")
    os.rename(f"{THERE}/todo/job", f"{THERE}/done/job"), time.sleep(1)
    parent = "done" if os.stat("..").st_ino == os.stat(f"{THERE}/done").st_ino else "todo"
    print(f"after a move from todo to done, .. is {parent}, and getcwd gives {os.getcwd()}")
    os.chdir("/")
    return parent != "done"


def given():
    os.close(os.open(f"{THERE}/given", os.O_CREAT)); file = os.open(f"{HERE}/given", os.O_RDONLY)
    os.chown(f"{THERE}/given", USER, USER)
    refused = wait(fork(lambda: os.fchmod(file, 0o600), USER)) != 0
    print("a file's new owner is refused an fchmod:", refused)
    return refused


def synced():  # a cure that mounts the file system again can deadlock here
    file = os.open(f"{HERE}/mapped", os.O_CREAT | os.O_RDWR); os.ftruncate(file, 3)
    with mmap.mmap(file, 3) as view:
        view[:] = b"abc"; failed = libc.syncfs(file) != 0
    print("syncfs with a dirty mapping fails:", failed)
    return failed


def main():
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    os.mkdir(HOST), os.mkdir(HERE)
    assert helper("mount.glockworks", DIR, HOST, "-o", "log=/run/node.log")
    subprocess.run(["mount", "--bind", HOST, HERE], check=True)
    # The argument `control` leaves the folder mounted, to check the script itself. No gain was measured. It is off because the bug cannot
    # then show. Give it if a failure looks like the script's own fault. journal/bugs/old-node-renames-for-real.md covers the bug.
    if "control" not in sys.argv and not helper("umount.glockworks", HOST):
        return print("the unmount was refused, which loses nothing")
    wrong, end, zeros = [rewritten(), moved(), given(), synced()], time.time() + 60, []
    while time.time() < end and len(zeros) < 30:
        zeros.append(zeroed(THERE, HERE, f"index-{len(zeros)}"))
    print("zeros among each file's 800 appended and synced bytes:", zeros)
    return any(wrong + zeros)


run(main)
