# needs: kind=waits cores=2 seconds=10
"""An ordinary user on a listed workstation runs libnfs's programs with another artist's number in the URL. The gateway gave that artist's private file, and made a file in their private folder.

Right: only the workstation's root, who sends from a port under 1024, is believed about a user (P318, P460).

Cause: Ganesha takes any port by default."""
from gateway import *

OWNER, OTHER = 1001, 1002


def as_other(*words: str): return sh(*words, user=OTHER, group=OTHER, extra_groups=[])


def main():
    gateway = start_ganesha(); own = gateway.mount + "/by-nfs/private"
    os.mkdir(own, 0o700), make("/by-nfs/private/script", b"the ending", 0o600), write(HERE + "/planted", b"planted")
    for path in own, own + "/script": os.chown(path, OWNER, OWNER)
    as_owner = lambda name, version: url("by-nfs/private/" + name, version) + f"&uid={OWNER}"
    assert [sh("nfs-cat", as_owner("script", version)).stdout for version in (3, 4)] == [b"the ending"] * 2
    read = [as_other("nfs-cat", as_owner("script", version)).stdout for version in (3, 4)]
    for version in 3, 4: as_other("nfs-cp", HERE + "/planted", as_owner(f"planted-{version}", version))
    print("the other user reads", read, "and the folder has", names := os.listdir(own))
    return b"the ending" in read or names != ["script"]


del M[2:]
run_gateway(main)
