# needs: kind=waits cores=2 seconds=20
"""A volume of release 0.5.0 has no checksums of data, and is upgraded.
Right: a scrub gives every file its sums and changes nothing that a user sees. A changed bit in an old file then gives EIO."""
from tools import *

VOLUMES = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../volumes")


def listing() -> bytes:
    return subprocess.run([VOLUMES + "/list", M[0]], check=True, capture_output=True).stdout


def main() -> bool:
    before = listing()
    first, second = gw("scrub", M[1]), gw("scrub", M[0])
    print(first.stdout, first.stderr, second.stdout, sep="")
    assert (first.returncode, second.returncode) == (0, 0)
    assert "Gave checksums" in first.stdout and "Gave checksums" not in second.stdout
    assert listing() == before

    files = [path for path in glob.glob(M[0] + "/**", recursive=True) if os.path.isfile(path) and 100_000 < os.path.getsize(path) < 10 << 20]
    path, block = next((path, block) for path in sorted(files) if any(block := open(path, "rb").read(4096)))
    leave_only_the_store()
    assert gw("fsck", "--config", DIR + "/cluster.toml").returncode == 0
    for address in addresses_of(block):
        flip(address)
    start()
    return attempt(lambda: open(path, "rb").read()) != "EIO"


os.makedirs(DIR)
subprocess.run(["tar", "-xf", VOLUMES + "/1b0ceb9c-crashed.tar.xz", "-C", DIR], check=True)
del M[3:]
start(), gw("down", DIR).check_returncode(), gw("upgrade", "--config", DIR + "/cluster.toml").check_returncode()
run(main)
