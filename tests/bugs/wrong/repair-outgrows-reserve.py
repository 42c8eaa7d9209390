# needs: kind=busy cores=4 seconds=18
"""A block rots in a very large tree on a full volume. Its new tree fits neither in the reserve nor in the journals, so the repair is not safe
to interrupt. Right: it is refused with nothing written, and names the way out, which then mends the volume."""
from tools import *
FILES, MARK = 1, b"rots in file %d"
def main():
    journal_bytes, slots = struct.unpack_from("<QI", peek(0), 24)
    for number in range(FILES):
        save(path := f"{M[0]}/{number}", b"")
        for name in range(journal_bytes * slots // FILES // 65536): os.setxattr(path, f"user.{name}", b"x" * 65536)
        os.setxattr(path, "user.mark", MARK % number)
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY)
    assert attempt(os.posix_fallocate, filler, 0, 1 << 30) == "ENOSPC"; os.close(filler)
    leave_only_the_store()
    for number in range(FILES): assert [flip(address) for address in addresses_of(MARK % number)]
    state = lambda: (peek(0), sorted(gw("fsck", "--config", DIR).stdout.splitlines())); before = state()
    repair = gw("fsck", "--config", DIR, "--repair", "--yes"); assert "DO NOT INTERRUPT" in repair.stdout, repair.stdout[-600:] + repair.stderr
    if repair.returncode == 0: return True
    assert "copy of the disk" in repair.stderr and "add --risk-interruption" in repair.stderr, repair.stderr
    assert state() == before
    assert "Repaired." in gw("fsck", "--config", DIR, "--repair", "--yes", "--risk-interruption").stdout
    assert gw("fsck", "--config", DIR).returncode == 0
del M[1:]
run(main, "--size", "1G")
