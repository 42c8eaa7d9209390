"""Files that are really old. No call can set a file's ctime back, so a farm whose clock is a year behind makes them."""
from tools import *

CLOCK = {"LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME": "-365d", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1", "FAKETIME_DISABLE_SHM": "1"}


def start_long_ago(*flags: str, **settings: str) -> None:
    os.makedirs(DIR, 0o755, exist_ok=True), os.umask(0)
    subprocess.run([BIN, "up", DIR, "--nodes", str(len(M)), *flags], env=os.environ | CLOCK | settings, check=True, stdout=subprocess.DEVNULL, timeout=150)


def run_a_year_after(make, main, *flags: str) -> None:
    start_long_ago(*flags)
    make()
    gw("down", DIR).check_returncode()
    run(main)


def unused(*words: str) -> set[str]:
    """What the manual's purge would delete."""
    scan = gw("scan", "--config", DIR, *words, "--unused-for", "90d", "--print0")
    assert scan.returncode == 0, scan.stderr
    return {os.path.basename(path) for path in scan.stdout.split("\0")[:-1]}
