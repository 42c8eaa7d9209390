"""Appends to a hot log that fail, since the masters are paused and no node can reach another."""
from tools import *
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator


def open_hot_log() -> list[int]:
    """On three nodes. The host is one of them, so the other two have to send their appends."""
    files = [os.open(top + "/log", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for top in M[:3]]
    for file in files * 20:
        os.write(file, b".")
    return files


@contextlib.contextmanager
def failed_appends(files: list[int]) -> Iterator[None]:
    """The outage lasts to the end of the block."""
    masters = [pid(f"master-{number}") for number in range(3)]
    peers = ", ".join(open(f"{DIR}/run/node-{number}.ip").read().strip() for number in range(len(M)))
    signal_all(masters, signal.SIGSTOP)
    subprocess.run(["nft", f"add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c ip saddr {{ {peers} }} ip daddr {{ {peers} }} drop"], check=True)
    with ThreadPoolExecutor(3) as pool:
        answers = list(pool.map(lambda node: attempt(os.write, files[node], b"<%d>" % node), range(3)))
    print("the appends gave", answers)
    assert "EIO" in answers
    yield
    subprocess.run(["nft", "delete table ip t"], check=True), signal_all(masters, signal.SIGCONT)


def read_log_when_settled() -> bytes:
    until(lambda: not any(attempt(os.utime, top) for top in M)), time.sleep(3)
    return open(M[3] + "/log", "rb").read()
