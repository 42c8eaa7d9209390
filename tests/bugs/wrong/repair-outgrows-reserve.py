# needs: kind=busy cores=4 seconds=18
"""A block rots in a very large tree on a full volume. Its new tree fits neither in the reserve nor in the journals, so the repair was not safe
to interrupt. Right: its writes are saved off the volume first. If they cannot be, it fails, and a later repair mends the volume."""
from tools import *
FILES, MARK, CRAMPED = 1, b"rots in file %d", "/dev/shm/cramped"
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
    os.mkdir(CRAMPED, 0o755), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M,mode=755", "none", CRAMPED], check=True)
    subprocess.run(["cp", "-a", DIR + "/cluster.toml", DIR + "/tls", CRAMPED], check=True)
    repair = gw("fsck", "--config", CRAMPED, "--repair", "--yes"); print(repair.stdout[-600:], repair.stderr)
    if repair.returncode == 0 or "DO NOT INTERRUPT" in repair.stdout: return True
    assert ".redo, which cannot be written" in repair.stderr
    assert "Repaired." in gw("fsck", "--config", DIR, "--repair", "--yes").stdout
    assert gw("fsck", "--config", DIR).returncode == 0 and not glob.glob(DIR + "/*.redo")
del M[1:]
run(main, "--size", "1G")
