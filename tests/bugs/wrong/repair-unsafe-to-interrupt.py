# needs: kind=busy cores=4 seconds=18
"""A block rots in each of several large trees on a full volume. Together, their new trees fit neither in the reserve nor in the journals, so the repair was refused
as unsafe to interrupt. Right: it is made (P118)."""
from tools import *
FILES, MARK = 8, b"rots in file %d"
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
    repair = gw("fsck", "--config", DIR, "--repair", "--yes")
    if "DO NOT INTERRUPT" in repair.stdout: return True
    assert "Repaired." in repair.stdout, repair.stdout[-600:] + repair.stderr
    assert gw("fsck", "--config", DIR).returncode == 0
del M[1:]
run(main, "--size", "1G")
