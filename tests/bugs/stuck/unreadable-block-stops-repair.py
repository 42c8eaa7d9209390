# needs: kind=waits cores=2 seconds=6
"""The store's own disk cannot read one block of the ledger, which has the records of slots that were never used. All nodes have left.
`fsck --repair` ends with the disk's error. Right: it treats the block as damaged, as it does one with a bad checksum."""
from bad_block import *
def main():
    save(M[0] + "/file", b"synced")
    leave_only_the_store(), start_store_with_bad_block((64 << 10) + 96 * 512)
    repair = gw("fsck", "--config", DIR, "--repair", "--yes"); print(repair.stdout, repair.stderr)
    assert repair.returncode == 0 or "the disk failed" in repair.stderr
    return repair.returncode != 0
run(main, "--size", "1G")
