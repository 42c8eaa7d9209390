# needs: kind=waits cores=2 seconds=10
"""A repair is killed, and the operator puts the disk's backup back over NBD in its place. The dead repair's key is still on the disk,
so every write is refused. Right: the restore works. Until then, `fsck` must name the key, and the way out that it gives must work."""
from tools import *
def sh(command): return subprocess.run(command, shell=True, capture_output=True, text=True, cwd=DIR)
def main():
    os.mkdir(M[0] + "/shots"); save(M[0] + "/shots/old", b"old"); sector = os.stat(M[0] + "/shots").st_ino % 2**41
    leave_only_the_store()
    address = re.search(r'\[store\].*?\naddress = "(.*?)"', open(DIR + "/cluster.toml").read(), re.S)[1]
    url = f"'nbds://{address}?tls-certificates={DIR}/tls'"
    made = sh(f"nbdcopy {url} backup"); assert made.returncode == 0, made.stderr
    flip(sector * 512 + 100)
    salt, (header, at), held, started = peek(journal(0)), on_disk(journal(0)), threading.Event(), []
    def begin():
        intercept(46, lambda thread, arguments, answer: held.set() if os.pread(header, 512, at) != salt else answer())
        started.append(subprocess.Popen([BIN, "fsck", "--config", DIR, "--repair", "--yes"], stdout=subprocess.DEVNULL))
    starter = threading.Thread(target=begin); starter.start(), starter.join(); assert held.wait(60)
    started[0].kill(), started[0].wait()
    restored = sh(f"nbdcopy backup {url}"); print(restored.stderr)
    if restored.returncode == 0: return False
    assert "read-only" in restored.stderr
    told = gw("fsck", "--config", DIR).stderr; assert "format --force" in told, told
    assert gw("format", "--config", DIR, "--force").returncode == 0
    assert sh(f"nbdcopy backup {url}").returncode == 0
    checked = gw("fsck", "--config", DIR); assert checked.returncode == 0 and "key" not in checked.stderr, checked
    return True
del M[1:]
run(main, "--size", "1G")
