# needs: kind=waits cores=2 seconds=5
"""The configuration is a file called farm.toml, and every command gets it by --config. `snapshot create` and `fsck --snapshot` work, but `snapshot mount` looks for cluster.toml.
If the folder has a file of that name too, it goes by that one's disk and snapshots.
Right: the snapshot mounts (P231).
Cause: `Config::path` (crates/cli/src/config.rs) forgets the file's name, and `start_server` (crates/cli/src/snapshot/mount.rs) hands it to the server.
With CONTROL=1 the file keeps its usual name."""
from watch import *
use_nodes(1)


def main():
    config, view = DIR + ("/cluster.toml" if os.environ.get("CONTROL") else "/farm.toml"), "/dev/shm/view"
    save(M[0] + "/frame", b"pixels"), os.rename(DIR + "/cluster.toml", config), os.mkdir(view)
    gw("snapshot", "create", "night", "--config", config).check_returncode(), gw("fsck", "--snapshot", "night", "--config", config).check_returncode()
    mount = gw("snapshot", "mount", "night", view, "--config", config); print(mount.stderr)
    if mount.returncode and "cluster.toml" in mount.stderr: return True
    assert open(view + "/frame").read() == "pixels"


run(main, "--size", "1G")
