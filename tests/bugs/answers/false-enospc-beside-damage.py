# needs: kind=waits cores=2 seconds=5
"""A volume is made on a disk that held other data, and then one bit of the group map goes bad. No unused group's header is blank or an old volume's,
so a nearly empty volume gives ENOSPC. Right: writes go on, or give EIO."""
from tools import *
from disk_client import FORCED, WRITE, Attached


def group_map(): return journal(struct.unpack_from("<I", peek(0), 32)[0])


def main():
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY); end = 0
    while attempt(os.posix_fallocate, filler, end, 1 << 20) is None: end += 1 << 20
    os.close(filler), leave_only_the_store()
    metadata_ends = group_map(); headers = [it for it in addresses_of(b"GWgh") if it > metadata_ends]; assert headers
    disk = Attached()
    for header in headers: disk.ask(WRITE, header, 512, FORCED, b"x" * 512)
    disk.link.close()
    assert gw("format", "--config", DIR, "--force").returncode == 0
    leave_only_the_store(), flip(group_map() + 500), start()
    outcomes = [attempt(save, f"{M[0]}/{n}", bytes(1 << 20)) for n in range(50)]
    print(outcomes.count("ENOSPC"), "of 50 files of 1 MiB gave ENOSPC"); assert set(outcomes) <= {None, "EIO", "ENOSPC"}
    return "ENOSPC" in outcomes


del M[1:]
run(main, "--size", "1G")
