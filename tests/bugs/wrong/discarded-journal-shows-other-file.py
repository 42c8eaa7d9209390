# needs: kind=waits cores=2 seconds=14
"""A user cuts the end off one file and punches another, and private files get the blocks. The node crashes, its journal is damaged in both halves, and
`fsck --repair` discards that. The first files had their old blocks again, with the private bytes in them, and no loss was marked for them.
Right (docs/semantics.md): a file never shows another file's old bytes."""
from tools import *
CONFIG, SIZE = ("--config", DIR + "/cluster.toml"), 64 << 10
def main():
    paths = [M[0] + "/truncated", M[0] + "/punched"]
    for path in paths: save(path, b"p" * SIZE)
    stop("node-0"); start()
    os.truncate(paths[0], 4096); file = os.open(paths[1], os.O_RDWR)
    assert libc.fallocate(file, 3, ctypes.c_long(0), ctypes.c_long(SIZE)) == 0 and libc.syncfs(file) == 0
    os.close(file); time.sleep(3)                                # for the reaper
    for n in range(30): save(f"{M[0]}/private-{n}", b"s" * SIZE)
    slot = slot_of("node-0"); os.kill(pid("node-0"), signal.SIGKILL); leave_only_the_store()
    record = records(slot)[0]; flip(record + 60), flip(record + 60 + (journal(1) - journal(0)) // 2)
    repair = gw("fsck", *CONFIG, "--repair", "--yes", "--fence-crashed"); print(repair.stdout, repair.stderr)
    assert repair.returncode == 0 and "discard the damaged journal" in repair.stdout and gw("fsck", *CONFIG).returncode == 0
    start(); found = [open(path, "rb").read() for path in paths]; print([(len(data), set(data)) for data in found])
    assert found[0][:4096] == b"p" * 4096
    return any(b"s" in data for data in found)
del M[1:]
run(main, "--size", "1G")
