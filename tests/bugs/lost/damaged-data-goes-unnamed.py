# needs: kind=waits cores=2 seconds=12
"""A shared device changes a bit in two files, while both nodes work. One file is a hot log.
Right: a read gives EIO, and the node's log has the path. `glockworks scrub` names those files and no others, and exits with 1 until they are replaced."""
from shared_device import *
from tools import attempt, save
import random

FRAMES = {f"/shot/frame-{number}": random.randbytes(3_000_000) for number in range(4)}
LINE = random.randbytes(4096)


def flip_on_device(block: bytes) -> None:
    address = max(start + data.rindex(block) for start, data in snapshot() if block in data)  # a journal may have it too
    os.pwrite(os.open(DISK, os.O_WRONLY), bytes([block[0] ^ 1]), address)


def keep_the_farm_busy() -> None:
    logs = [os.open(mount + "/log", os.O_WRONLY | os.O_APPEND) for mount in M]
    while True:
        for log in logs:
            os.write(log, b"a line\n")
        save(M[0] + "/shot/new", bytes(100_000)), save(M[1] + "/shot/new", b"again"), os.unlink(M[1] + "/shot/new")


def finds_nothing(mount: str) -> bool:
    """While folders keep changing, it cannot know that it has seen every file."""
    scrub = gw("scrub", mount)
    status = 3 if "Folders kept changing" in scrub.stdout else 0
    return scrub.returncode == status and "Damaged files: 0. Not checked: 0." in scrub.stdout and "no checksums" not in scrub.stdout


os.mkdir(M[0] + "/shot"), save(M[0] + "/log", LINE)
for name, data in FRAMES.items():
    save(M[0] + name, data)
os.symlink("frame-2", M[0] + "/shot/latest"), os.mkfifo(M[0] + "/shot/pipe")
farm = fork(keep_the_farm_busy)
assert finds_nothing(M[1])
assert "not on a mount" in gw("scrub", "/dev/shm").stderr

flip_on_device(FRAMES["/shot/frame-2"][2 << 20:][:4096]), flip_on_device(LINE)
found = attempt(lambda: open(M[1] + "/shot/frame-2", "rb").read())
if found != "EIO":
    verdict(True)
until(lambda: any("/shot/frame-2" in line for line in logged("does not match its checksum", "node-1")))
scrub = gw("scrub", M[1])
print(scrub.stdout, scrub.stderr)
named = sorted(line for line in scrub.stdout.splitlines() if M[1] in line)
assert named == [f"damaged: {M[1]}/log: bytes 0-4095", f"damaged: {M[1]}/shot/frame-2: bytes 2097152-2101247"]
assert scrub.returncode == 1

save(M[1] + "/shot/frame-2", FRAMES["/shot/frame-2"]), save(M[1] + "/log", LINE)
assert finds_nothing(M[0]) and gw("scrub", M[0] + "/log", *(M[0] + name for name in FRAMES)).returncode == 0
assert all(open(M[0] + name, "rb").read() == data for name, data in FRAMES.items())
assert os.waitpid(farm, os.WNOHANG)[0] == 0, "the farm has had an error"
os.kill(farm, signal.SIGKILL), wait(farm)
assert gw("scrub", M[0]).returncode == 0
verdict(False)
