# needs: kind=waits cores=2 seconds=15
"""A disk loses the writes of three inodes: a directory's `chmod`, a file's first data, and the creation of a file in a deleted one's sector. All were believed.
Right: each gives EIO (P54). A repair keeps the two that only lack their last changes, and lists that."""
from tools import *


def address_of(name: str) -> int:
    return os.stat(f"{M[0]}/{name}").st_ino % 2**41 * 512


def main() -> bool:
    os.mkdir(M[0] + "/private"), save(M[0] + "/frame", b""), save(M[0] + "/draft", b"draft")
    addresses = [address_of(name) for name in ("private", "frame")]
    freed = address_of("draft")
    os.unlink(M[0] + "/draft"), leave_only_the_store()
    copies = {address: peek(address) for address in addresses + [freed]}

    start(), os.chmod(M[0] + "/private", 0o700), save(M[0] + "/frame", bytes(range(256)) * 64)
    for number in range(200):
        save(f"{M[0]}/final-{number}", b"final")
    (final,) = [name for name in os.listdir(M[0]) if address_of(name) == freed]
    leave_only_the_store()
    for address, copy in copies.items():
        poke(address, copy)

    start()
    seen = [attempt(lambda: os.stat(f"{M[0]}/{name}").st_size) for name in ("private", "frame", final)]
    print("their sizes are", seen)
    if seen != ["EIO"] * 3:
        return True
    # A thread of its own writes the log.
    until(lambda: all(logged(f"at byte {address}: has gone back") for address in copies))

    leave_only_the_store()
    repair = gw("fsck", "--repair", "--yes", "--config", DIR)
    assert repair.stdout.count("without its last changes") == 2, repair
    start()
    assert os.listdir(M[0] + "/private") == [] and os.path.getsize(M[0] + "/frame") == 0 and final not in os.listdir(M[0])
    return False


# A lone node has the same slot, and so the same group, at each mount.
del M[1:]
run(main, "--size", "1G")
