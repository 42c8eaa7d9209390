# needs: kind=waits cores=2 seconds=20
"""No open is recorded for a day after the last that was, and `scan` went by the recorded time alone. So `--unused-for 1d` could list a file that had been read a minute ago, and `90d` one read 89 days ago.
Right: it lists only the file that cannot have been read in that time."""
from long_ago import *


def hours_ago(hours: int, work) -> None:
    start_long_ago("--size", "1G", FAKETIME=f"-{hours}h"), work(), gw("down", DIR).check_returncode()


def read() -> None:
    with open(M[0] + "/read") as file: assert file.read() == "texture"


del M[1:]
hours_ago(91 * 24 + 1, lambda: save(M[0] + "/cold", b"texture"))
hours_ago(90 * 24 + 2, lambda: save(M[0] + "/read", b"texture"))
hours_ago(89 * 24 + 4, read)
print("listed as unused for 90 days:", listed := unused())
assert "cold" in listed
verdict("read" in listed)
