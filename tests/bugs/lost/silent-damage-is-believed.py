# needs: kind=waits cores=4 seconds=6
"""A device that keeps no checksums, as the store plays here by being written to, changes a bit of a synced file's data, and puts another file's inode back to a copy from before a synced `chmod`. Both are believed. Right: they give EIO."""
from tools import *
TEXT = b"a frame that was synced.".ljust(4096)
def main():
    save(M[0] + "/frame", TEXT), save(M[0] + "/secret", b"secret"); address = os.stat(M[0] + "/secret").st_ino % 2**41 * 512
    leave_only_the_store(); old = peek(address); assert gw("up", DIR).returncode == 0
    os.chmod(M[0] + "/secret", 0o600), save(M[0] + "/secret", b"")
    leave_only_the_store(); poke(address, old)
    for place in addresses_of(TEXT): poke(place, b"A")
    assert gw("up", DIR).returncode == 0
    data, mode = attempt(lambda: open(M[1] + "/frame", "rb").read(7)), attempt(lambda: oct(os.stat(M[1] + "/secret").st_mode))
    print(f"the frame reads {data}, and the other file's mode is {mode}")
    assert data in (b"A frame", "EIO") and mode in ("0o100644", "EIO")
    return data != "EIO" or mode != "EIO"
del M[2:]
run(main, "--size", "1G")
