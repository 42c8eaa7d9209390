# needs: kind=waits cores=2 seconds=15
"""The store's own disk loses 12 KiB of checksums, over the journal of a slot that no node has ever used. The farm works on, and its backup succeeds.
In the restore, `snapshot adopt` refuses the damaged journal, and `fsck --repair` refuses a volume that has not been adopted.
Right: the backup is restored, at worst after a repair (P172, P333, P334). With CONTROL=1 nothing rots."""
from tools import *
NEW = "/dev/shm/new"
def tool(folder, *words):
    done = gw(*words, "--config", folder); print(f"$ {' '.join(words)}: {done.returncode}\n{done.stdout}{done.stderr}")
    return done
def main():
    save(M[0] + "/frame", b"frame"), leave_only_the_store()
    if not os.environ.get("CONTROL"): os.pwrite(os.open(DIR + "/store/sums-000", os.O_RDWR), bytes(12288), journal(100) // 128 // 4096 * 4096)
    text = re.sub(r"(?m)^(# )?hold_seconds = .*$", "hold_seconds = 10", open(DIR + "/cluster.toml").read())
    with open(DIR + "/cluster.toml", "w") as file: file.write(text)
    start(); assert open(M[0] + "/frame").read() == "frame"
    tool(DIR, "snapshot", "create", "monday").check_returncode()
    os.mkdir(SEEN := "/dev/shm/seen")
    if "journal" in tool(DIR, "snapshot", "mount", "monday", SEEN).stderr: return True
    assert open(SEEN + "/frame").read() == "frame"; subprocess.run(["umount", SEEN], check=True)
    subprocess.run(["tar", "--create", "--sparse", "--file", "/dev/shm/monday.tar", "--directory", DIR + "/snapshots/monday/disk", "."], check=True)
    gw("down", DIR).check_returncode()

    gw("up", NEW, "--nodes", "1", "--size", "1G").check_returncode(), gw("down", NEW).check_returncode()   # a new cluster, which then loses its disk and its view
    shutil.rmtree(NEW + "/etcd-0"), shutil.rmtree(NEW + "/store"), os.mkdir(NEW + "/store", 0o700)
    subprocess.run(["tar", "--extract", "--file", "/dev/shm/monday.tar", "--directory", NEW + "/store"], check=True)
    if tool(NEW, "snapshot", "adopt").returncode:
        tool(NEW, "fsck", "--repair", "--yes", "--fence-crashed")
        if "journal" in tool(NEW, "snapshot", "adopt").stderr: return True
    gw("up", NEW).check_returncode(); assert open(NEW + "/mnt/0/frame").read() == "frame"
del M[1:]
run(main, "--size", "1G")
