# needs: kind=waits cores=2 seconds=10
"""A program has a `flock` on a directory in a scheduled snapshot, and is killed when that snapshot is deleted.
Right: it lives, as does one with a `flock` on a file there."""
from tools import *
del M[1:]
PAST = "/dev/shm/past"


def start_holder(path: str) -> subprocess.Popen:
    """It ends by itself when its input does."""
    code = "import fcntl, os, sys; fcntl.flock(os.open(sys.argv[1], os.O_RDONLY), fcntl.LOCK_SH); print('held', flush=True); sys.stdin.read()"
    holder = subprocess.Popen([sys.executable, "-c", code, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert holder.stdout.readline() == b"held\n"
    return holder


def main() -> bool:
    config = ["--config", DIR + "/cluster.toml"]
    os.mkdir(M[0] + "/shot"), save(M[0] + "/shot/scene", b"pixels"), os.mkdir(PAST)
    gw("snapshot", "rotate", "1x1h", *config).check_returncode()
    subprocess.Popen([BIN, "snapshot", "serve", PAST, *config])
    until(lambda: attempt(lambda: len(os.listdir(PAST))) == 1); [name] = os.listdir(PAST)
    of_file, of_directory = [start_holder(f"{PAST}/{name}/files/{path}") for path in ("shot/scene", "shot")]
    gw("snapshot", "delete", "_" + name, *config).check_returncode(), time.sleep(2)
    for holder in of_file, of_directory: holder.communicate(timeout=60)
    print(f"the file's holder ended with {of_file.returncode}, and the directory's with {of_directory.returncode}")
    assert of_file.returncode == 0 and of_directory.returncode in (0, -signal.SIGKILL)
    return of_directory.returncode != 0


run(main, "--size", "1G")
