# needs: kind=waits cores=2 seconds=3
"""`glockworks format`, without `--force`, is pointed at a device that holds GFS2, btrfs, or a member of a RAID set. These leave the first 4 KiB empty,
and that was all that `format` looked at, so it called the disk blank and destroyed it.
Right (`format --help`: "--force: Destroy what the disk holds"): it refuses, as it does for ext4 and XFS, and writes nothing."""
from rig import *
DISK, RAID = "/dev/shm/disk", struct.pack("<II", 0xa92b4efc, 1)
def sh(command): return subprocess.run(command, shell=True, capture_output=True, text=True).stdout.strip()
def is_destroyed(name, address, superblock):
    sh(f"rm -f {DISK}; truncate -s 1G {DISK}")
    with open(DISK, "r+b") as disk: disk.seek(address), disk.write(superblock)
    device = sh(f"losetup -f --show {DISK}"); os.open(device, os.O_RDONLY); sh(f"losetup -d {device}")   # it goes when we do
    folder = f"/dev/shm/{name}"; config = folder + "/cluster.toml"
    assert gw("init", folder, "--device", device, "--masters", "127.0.0.2", "--etcd", "127.0.0.2").returncode == 0
    text = open(config).read().replace('fencing = "reservations"', 'fencing = "agent"').replace('fence_agent = ""', 'fence_agent = "false"')
    open(config, "w").write(text.replace("# machines =", "machines = { node-0 = {} } #"))
    done = gw("format", "--config", config)
    print(f"{name}: status {done.returncode}, {(done.stdout + done.stderr).strip()!r}")
    assert done.returncode == 0 or "--force" in done.stderr
    with open(DISK, "rb") as disk: return done.returncode == 0 or os.pread(disk.fileno(), len(superblock), address) != superblock
assert not is_destroyed("control", 0, b"XFSB")
verdict(any([is_destroyed("gfs2", 64 << 10, struct.pack(">II8xI4xII4xII", 0x01161970, 1, 100, 1801, 1900, 4096, 12)),
             is_destroyed("btrfs", (64 << 10) + 64, b"_BHRfS_M"), is_destroyed("raid", 4 << 10, RAID), is_destroyed("old-raid", (1 << 30) - (8 << 10), RAID)]))
