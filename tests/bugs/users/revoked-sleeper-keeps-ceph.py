# needs: kind=busy cores=4 seconds=60
"""On Ceph, a machine that is asleep or cut off when it is revoked keeps its connections. Once it wakes, its unmodified programs go on reading every file of a mounted snapshot.

`revoke` has exited with 0. It has put nothing on the blocklist, since the monitors had ended the silent machine's session. They do that after five minutes, which this script shortens.
Right: `revoke` removes the machine's user and puts its connections on the blocklist (P466). The exception is only for a modified client.
It takes one long pause or cut, as is likely for a machine that has been lost. With CONTROL=1 the machine is awake when it is revoked."""
from tools import *
FAR, VIEW = "/dev/shm/far", "/dev/shm/view"


def ceph(*words: str) -> str:
    return subprocess.run(["ceph", "-c", DIR + "/ceph.conf", *words], check=True, capture_output=True, text=True).stdout


def main() -> bool:
    ceph("config", "set", "mon", "mon_session_timeout", "20")
    os.mkdir(VIEW), os.mkdir(M[0] + "/show"), save(M[0] + "/show/plate", b"secret" * 9999), os.umask(0o22)
    until(lambda: gw("snapshot", "create", "noon", "--config", DIR).returncode == 0, 90), gw("certify", "--config", DIR, "far", FAR).check_returncode()
    with open(FAR + "/ceph.conf", "w") as file: file.writelines(line for line in open(DIR + "/ceph.conf") if not line.startswith("keyring"))
    daemon = subprocess.Popen([BIN, "snapshot", "mount", "--foreground", "noon", VIEW, "--config", FAR], stderr=open(DIR + "/log/far", "w")); until(lambda: os.path.ismount(VIEW))
    has_session = lambda: any("client.glockworks.far" in ceph("tell", f"mon.{name}", "sessions") for name in ceph("mon", "dump").split("mon.")[1:] for name in [name.split()[0]])
    assert has_session()
    if not os.environ.get("CONTROL"):
        daemon.send_signal(signal.SIGSTOP), until(lambda: not has_session(), 50)
    (done := gw("revoke", "--config", DIR, "far")).check_returncode(), print(done.stdout.strip())
    daemon.send_signal(signal.SIGCONT), time.sleep(5)
    found = attempt(lambda: open(VIEW + "/show/plate").read(6)); print("the revoked machine's first read of the file gives", found)
    return found == "secret"


del M[1:]
run(main, "--size", "1G", "--disk", "ceph")
