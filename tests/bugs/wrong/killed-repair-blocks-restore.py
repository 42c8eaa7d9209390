# needs: kind=waits cores=2 seconds=10
"""A repair is killed, and the operator puts the disk's backup back over NBD in its place. The store cannot tell a dead repair from a paused one, which would
write into the restored volume. Right: the restore is refused, `fsck` names the key, and each way out that it gives works, after the repair's last write too."""
from tools import *
def sh(command): return subprocess.run(command, shell=True, capture_output=True, text=True, cwd=DIR)
def main():
    os.mkdir(M[0] + "/shots"); save(M[0] + "/shots/old", b"old"); sector = os.stat(M[0] + "/shots").st_ino % 2**41
    leave_only_the_store()
    address = re.search(r'\[store\].*?\naddress = "(.*?)"', open(DIR + "/cluster.toml").read(), re.S)[1]
    url = f"'nbds://{address}?tls-certificates={DIR}/tls'"
    made = sh(f"nbdcopy {url} backup"); assert made.returncode == 0, made.stderr
    header = journal(0)
    def kill_a_repair(has_finished):
        flip(sector * 512 + 100)
        salt, held, started = peek(journal(0)), threading.Event(), []
        is_due = lambda: peek(header) != salt and not (has_finished and peek(0)[52])   # the superblock's mark
        def begin():
            intercept(44 if has_finished else 46, lambda thread, arguments, answer: held.set() if is_due() else answer())   # a key goes by sendto, and data by sendmsg
            started.append(subprocess.Popen([BIN, "fsck", "--config", DIR, "--repair", "--yes"], stdout=subprocess.DEVNULL))
        starter = threading.Thread(target=begin); starter.start(), starter.join(); assert held.wait(60)
        started[0].kill(), started[0].wait()
    for has_finished, way_out in (False, ["format", "--force"]), (True, ["fsck", "--repair", "--yes", "--fence-crashed"]):
        kill_a_repair(has_finished)
        restored = sh(f"nbdcopy backup {url}"); assert restored.returncode and "read-only" in restored.stderr, restored
        told = gw("fsck", "--config", DIR).stderr; print(told)
        if way_out[-1] not in told: return True
        assert gw(*way_out, "--config", DIR).returncode == 0
        assert sh(f"nbdcopy backup {url}").returncode == 0
        checked = gw("fsck", "--config", DIR); assert checked.returncode == 0 and "key" not in checked.stderr, checked
        leave_only_the_store()
del M[1:]
run(main, "--size", "1G")
