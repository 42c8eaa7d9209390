# needs: kind=busy cores=4 seconds=18
"""A block rots in each of several large trees on a full volume. Their new trees fit neither in the reserve nor in the journals, so the repair is not safe
to interrupt, and says so. Right: every repair can be interrupted."""
from tools import *
FILES, MARK = 8, b"rots in file %d"
def rot(marks):
    for path in glob.glob(DIR + "/store/stripes-*"):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as stripes:
            for mark in marks:
                while (at := stripes.find(mark)) >= 0: stripes[at] ^= 1
def main():
    journal_bytes, slots = struct.unpack_from("<QI", peek(0), 24)
    for number in range(FILES):
        save(path := f"{M[0]}/{number}", b"")
        for name in range(journal_bytes * slots // FILES // 65536): os.setxattr(path, f"user.{name}", b"x" * 65536)
        os.setxattr(path, "user.mark", MARK % number)
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY)
    assert attempt(os.posix_fallocate, filler, 0, 1 << 30) == "ENOSPC"; os.close(filler)
    leave_only_the_store(), rot([MARK % number for number in range(FILES)])
    repair = gw("fsck", "--config", DIR, "--repair", "--yes"); said = repair.stdout + repair.stderr
    if "DO NOT INTERRUPT" in said:
        assert repair.returncode and "add --risk-interruption" in said, "an unsafe repair was not refused"
        repair = gw("fsck", "--config", DIR, "--repair", "--yes", "--risk-interruption"); said = repair.stdout + repair.stderr
    assert "Repaired." in said, said[-600:]
    return "DO NOT INTERRUPT" in said
del M[1:]
run(main, "--size", "1G")
