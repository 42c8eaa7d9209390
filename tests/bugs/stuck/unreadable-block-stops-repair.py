# needs: kind=waits cores=2 seconds=6
"""The store's own disk cannot read one block of the ledger, which has the records of slots that were never used. All nodes have left.
`fsck --repair` ended with the disk's bare error. Right: it also names the way out, and a copy that has zeros in place of that block is repaired, with its file."""
from bad_block import *
BAD = (64 << 10) + 96 * 512
def main():
    save(M[0] + "/file", b"synced")
    leave_only_the_store(), start_store_with_bad_block(BAD)
    repair = gw("fsck", "--config", DIR, "--repair", "--yes"); print(repair.stdout, repair.stderr)
    assert repair.returncode and "the disk failed" in repair.stderr
    if "skips bad sectors" not in repair.stderr: return True
    assert gw("down", DIR).returncode == 0
    os.rename(DIR + "/store", DIR + "/failing"), subprocess.run(["cp", "-a", DIR + "/failing", DIR + "/store"], check=True)
    copy, at = on_disk(BAD); os.pwrite(copy, bytes(4096), at)
    assert gw("fsck", "--config", DIR, "--repair", "--yes").returncode == 0
    start(); return open(M[0] + "/file").read() != "synced"
run(main, "--size", "1G")
