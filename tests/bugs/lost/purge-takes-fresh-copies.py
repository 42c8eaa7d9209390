# needs: kind=waits cores=2 seconds=15
"""The manual's purge deleted files that `cp -a`, `cp -p` or `mv` had made or overwritten seconds ago, since those set both of a file's times back.
Right: a copy's last use is the time of the copy. The originals, which nobody has touched, are still listed."""
from long_ago import *

WAYS = {"cp-a": ["cp", "-a"], "cp-p": ["cp", "-p"], "mv": ["mv"], "rsync": ["rsync", "-a"], "over": ["cp", "-p"]}


def make() -> None:
    for folder in "/archive", "/show":
        os.mkdir(M[0] + folder), gw("quota", "set", M[0] + folder).check_returncode()
    for name in [*(f"archive/{name}" for name in WAYS), "show/over", "show/cold"]:
        save(f"{M[0]}/{name}", os.urandom(9000))


def main() -> bool:
    assert unused("show") == {"over", "cold"}
    for name, command in WAYS.items():
        subprocess.run([*command, f"{M[0]}/archive/{name}", M[0] + "/show"], check=True)
    subprocess.run(["sync", "-f", M[0]], check=True)
    listed = unused("show")
    print("listed as unused for 90 days:", sorted(listed))
    assert "cold" in listed
    return listed != {"cold"}


del M[2:]
run_a_year_after(make, main, "--size", "1G")
