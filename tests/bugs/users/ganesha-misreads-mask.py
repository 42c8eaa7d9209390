# needs: kind=waits cores=2 seconds=10
"""A list's mask bars a user from a file whose mode lets others read. The user asks NFS-Ganesha for it, which has the settings of docs/gateways.md.
Right: it refuses, as the mount does."""
from gateway import *
SECRET = b"the ending"
def fetch(name, version): return sh("nfs-cat", f"{url(name, version)}&uid={ARTIST}&gid={ARTIST}").stdout
def main():
    for name, mode in [("open", 0o644), ("closed", 0o640), ("listed", 0o644)]: write(f"{M[1]}/{name}", SECRET), os.chmod(f"{M[1]}/{name}", mode)
    sh("setfacl", "-m", f"u:{ARTIST}:r,m::w", M[1] + "/listed", check=True), start_ganesha()
    assert [sh("cat", f"{M[0]}/{name}", user=ARTIST, group=ARTIST, extra_groups=[]).stdout for name in ("open", "listed")] == [SECRET, b""]
    for version in (3, 4): assert [fetch("open", version), fetch("closed", version)] == [SECRET, b""]
    print("versions that gave it away:", leaky := [version for version in (3, 4) if fetch("listed", version) == SECRET])
    return leaky
del M[2:]
run_gateway(main)
