# needs: kind=waits cores=2 seconds=10
"""The view in etcd has an encoding that these programs do not know, as after an upgrade. `status` says that etcd does not answer.
Right: it says that another version has written the view."""
from tools import *
import tomllib
def etcdctl(*words):
    address = re.search(r"[\d.]+:\d+", str(tomllib.load(open(DIR + "/cluster.toml", "rb"))["etcd"]))[0]
    return subprocess.run(["etcdctl", "--endpoints", address, "--dial-timeout=30s", "--command-timeout=30s", *words], check=True, capture_output=True, text=True).stdout
def main():
    assert gw("down", DIR).returncode == 0 and gw("up", DIR, "--only", "etcd-0").returncode == 0
    [key] = etcdctl("get", "", "--from-key", "--keys-only").split(); etcdctl("put", key, "\x7f")
    status = gw("status", "--config", DIR); said = status.stdout + status.stderr; print(said)
    assert "version" in said or "neither etcd nor any master answers" in said
    return "version" not in said
del M[1:]
run(main, "--size", "1G", "--no-tls")
