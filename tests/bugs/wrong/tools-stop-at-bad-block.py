# needs: kind=waits cores=2 seconds=15
"""The store's own disk cannot read a block of one file's tree, until that is written again. `fsck` and its repair ended with the disk's error.
Right: `fsck` reports it and all else (P117). A repair that is told to give it up leaves a clean volume, with the other file (P118)."""
from bad_block import *
MARK = b"is in the bad block"
def main():
    save(M[0] + "/file", b"synced"), save(M[0] + "/unlucky", b""), os.setxattr(M[0] + "/unlucky", "user.mark", MARK + b"x" * 2000)
    leave_only_the_store(); [address] = [it // 4096 * 4096 for it in addresses_of(MARK) if it > journal(struct.unpack_from("<I", peek(0), 32)[0])]
    (file, bad), bad_path = on_disk(address), place_of(address)[0]
    def is_as_it_was(): os.lseek(file, bad, 0); return MARK in os.read(file, 4096)   # not by `pread`, which the filter would hold
    start_store_whose_reads_fail(lambda path, at, length: path == bad_path and at < bad + 4096 and bad < at + length and is_as_it_was())
    fsck = lambda *words: gw("fsck", "--config", DIR, *words)
    check = fsck(); print(check.stdout, check.stderr); assert check.returncode
    if "the disk failed" in check.stderr: return True
    assert f"cannot read: 8, the first at byte {address}" in check.stdout and "2 files" in check.stdout
    assert "--give-up-unreadable" in fsck("--repair", "--yes").stderr and is_as_it_was()
    repair = fsck("--repair", "--yes", "--give-up-unreadable"); print(repair.stdout, repair.stderr)
    assert "loss: write over" in repair.stdout and "Repaired." in repair.stdout and fsck().returncode == 0
    start(); assert open(M[0] + "/file").read() == "synced" and os.listxattr(M[0] + "/unlucky") == []
del M[1:]
run(main, "--size", "1G")
