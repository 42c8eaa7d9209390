# needs: kind=waits cores=2 seconds=10
"""Lists bar a user from files and a folder whose modes would let them read. The user asks NFS-Ganesha for them, in the version and with the settings of docs/gateways.md.
Right: it refuses, as the mount does, and gives what a list grants."""
from gateway import *
SECRET = b"the ending"
def fetch(name, version): return sh("nfs-cat", f"{url(name, version)}&uid={ARTIST}&gid={ARTIST}").stdout
def main():
    os.mkdir(M[1] + "/vault", 0o755)
    for name in "open", "listed", "by-group", "own-group", "vault/inside": make("/" + name, SECRET, 0o644)
    make("/closed", SECRET, 0o640), make("/granted", SECRET, 0o600), os.chown(M[1] + "/own-group", 0, ARTIST)
    lists = {"listed": f"u:{ARTIST}:-", "by-group": f"g:{ARTIST}:-", "own-group": "u:7:r,g::-,o::-", "vault": f"u:{ARTIST}:-", "granted": f"u:{ARTIST}:r"}
    for name, entries in lists.items(): sh("setfacl", "-m", entries, f"{M[1]}/{name}", check=True)
    start_ganesha()
    allowed, barred = ["open", "granted"], ["closed", "listed", "by-group", "own-group", "vault/inside"]
    for name in allowed + barred: assert (sh("cat", f"{M[0]}/{name}", user=ARTIST, group=ARTIST, extra_groups=[]).stdout == SECRET) == (name in allowed)
    print("it gave away:", leaks := [(name, version) for name in barred for version in (3, 4) if fetch(name, version) == SECRET])
    assert leaks or all(fetch(name, version) == SECRET for name in allowed for version in (3, 4))
    return leaks
del M[2:]
run_gateway(main)
