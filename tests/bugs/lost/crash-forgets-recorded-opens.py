# needs: kind=waits cores=2 seconds=25
"""One node's crash undid opens that other nodes had recorded, since its journal still had its last change to each file, and the replay wrote each witness anew.
Right: a recorded open stays recorded, so `find -atime` chooses none of these files."""
from tools import *

YEAR_AGO, NAMES = time.time() - 365 * 86400, [f"/library/texture-{number}" for number in range(50)]


def unread(mount: str) -> int:
    return sum(os.stat(mount + name).st_atime < time.time() - 3600 for name in NAMES)


def main() -> bool:
    os.mkdir(M[2] + "/library")
    for name in NAMES:
        save(M[2] + name, os.urandom(9000)), os.utime(M[2] + name, (YEAR_AGO, YEAR_AGO))
    subprocess.run(["chmod", "-R", "g+w", M[0] + "/library"], check=True)
    for name in NAMES:
        with open(M[1] + name, "rb") as file:
            file.read()
    until(lambda: not unread(M[1]))

    os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("member removed"))
    # This node has never looked, so it reads the disk.
    print(f"of {len(NAMES)} files whose opens had been recorded, {unread(M[3])} now look unread")
    return unread(M[3]) > 0


run(main, "--size", "1G")
