# needs: kind=waits cores=2 seconds=5
"""Another node moves a file out of each folder just before `scrub` lists it. So `scrub` never reads the file, and yet exits with 0.
Right (P382): it exits with 0 only if it has seen every file."""
from tools import *

GETDENTS = 217


def main() -> bool:
    os.mkdir(M[1] + "/a"), os.mkdir(M[1] + "/b"), save(M[1] + "/a/frame", bytes(8192))
    assert gw("scrub", M[0]).returncode == 0

    def dodge(thread, arguments, answer):
        listed = attempt(os.readlink, f"/proc/{thread}/fd/{arguments[0]}")
        for here, there in "ab", "ba":
            if listed == f"{M[0]}/{here}":
                attempt(os.rename, f"{M[1]}/{here}/frame", f"{M[1]}/{there}/frame")
        answer()

    intercept(GETDENTS, dodge)
    scrub = gw("scrub", M[0])
    print(scrub.stdout, "It exits with", scrub.returncode)
    assert "Files: 0." in scrub.stdout
    assert scrub.returncode == 0 or scrub.returncode == 3 and "Folders kept changing" in scrub.stdout
    return scrub.returncode == 0


del M[2:]
run(main, "--size", "1G")
