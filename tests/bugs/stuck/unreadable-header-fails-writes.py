# needs: kind=waits cores=2 seconds=6
"""One block of the store's own disk cannot be read (EIO). It is where the header of an allocation group would be, which nobody has used yet.
The volume is nearly empty, so writes must go on in the other groups, as they do past a header with a bad checksum."""
from bad_block import *


def main():
    slots, map_blocks, groups, group_blocks = struct.unpack_from("<4I", peek(0), 32)
    home = int(f"{slot_of('node-0'):032b}"[::-1], 2) * groups >> 32
    header = journal(slots) + (map_blocks + (home + 8) * group_blocks) * 4096
    start_store_with_bad_block(header)
    outcomes = [attempt(save, f"{M[0]}/{number}", bytes(1 << 20)) for number in range(60)]
    print(f"{outcomes.count('EIO')} of 60 files of 1 MiB gave EIO; the last gave {outcomes[-1]}")
    assert set(outcomes) <= {None, "EIO"}
    return "EIO" in outcomes


run(main, "--size", "1G")
