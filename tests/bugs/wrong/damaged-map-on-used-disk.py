# needs: kind=waits cores=4 seconds=5
"""A disk that has been used is formatted again, and then one bit of the group map goes bad. Every unused group has an old volume's header,
which is not blank, so a nearly empty volume gives ENOSPC. Right: writes go on."""
from tools import *
def main():
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY); end = 0
    while attempt(os.posix_fallocate, filler, end, 1 << 20) is None: end += 1 << 20
    os.close(filler), leave_only_the_store(); assert gw("format", "--config", DIR, "--force").returncode == 0
    leave_only_the_store()
    flip(journal(struct.unpack_from("<I", peek(0), 32)[0]) + 500)
    start(); outcomes = [attempt(save, f"{M[0]}/{n}", bytes(1 << 20)) for n in range(50)]
    print(outcomes.count("ENOSPC"), "of 50 files of 1 MiB gave ENOSPC")
    assert set(outcomes) <= {None, "ENOSPC"}
    return "ENOSPC" in outcomes
del M[1:]
run(main, "--size", "1G")
