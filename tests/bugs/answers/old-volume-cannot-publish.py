# needs: kind=waits cores=2 seconds=20
"""A full volume of release 0.6.0 gets a gateway, by the steps of the upgrade.

Right: workstations can read at once. No folder gets a side until `upgrade` has shut out the releases that would ignore it. Then one that is handed over can be published, with no room to spare.

Cause: a volume had no way to say that it has sides."""
from gateway import *
from upgraded import unpack


def main():
    folder, name = "empty", "scene"
    os.rename(M[1] + "/show/cut", f"{M[1]}/{folder}/{name}"), os.chmod(f"{M[1]}/{folder}/{name}", 0o644); data = contents(f"/{folder}/{name}")
    def hand_over(): return gw("hand-over", "--config", DIR, folder, "--to-gateway", "studio")
    if b"glockworks upgrade" not in sh(*gateway_command("nfs", "studio", "--publish", "new")).stderr: return True
    reader = Gateway("nfs", "studio"); assert sh("nfs-cat", url(f"{folder}/{name}", 4)).stdout == data
    reader.stop(), gw("down", DIR).check_returncode()
    if "glockworks upgrade" not in hand_over().stderr: return True
    gw("upgrade", "--config", DIR).check_returncode(), hand_over().check_returncode(), start()
    gateway = Gateway("nfs", "studio", "--publish", folder)
    assert contents(f"/{folder}/{name}") == data and attempt(os.unlink, f"{M[1]}/{folder}/{name}") == "EROFS"
    os.unlink(f"{gateway.mount}/{folder}/{name}"), gateway.stop(), gw("down", DIR).check_returncode(), gw("fsck", "--config", DIR).check_returncode()


del M[2:]
prepare_machine(), unpack(), keep_level(), run(main)
