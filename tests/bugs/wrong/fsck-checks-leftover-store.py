# needs: kind=waits cores=2 seconds=3
"""The store has moved to another machine, and its old folder is still here. While the real store is down, `fsck` here checked the old folder, and called the volume clean.
Right: it says that the store is away, as `format` does, and so does a repair. On the store's own machine it still needs no store."""
from tools import *
CONFIG = DIR + "/cluster.toml"
def main():
    save(M[0] + "/frame", b"old"); assert gw("down", DIR).returncode == 0
    at_home = gw("fsck", "--config", CONFIG); assert at_home.returncode == 0, at_home
    text = open(CONFIG).read()                                   # the rig's network has nothing but loopback, so nothing is sent
    open(CONFIG, "w").write(re.sub(r'(\[store\].*?\naddress = ")[\d.]+', r"\g<1>192.0.2.1", text, count=1, flags=re.S))
    results = [gw("fsck", "--config", CONFIG, *flags) for flags in ([], ["--repair", "--yes"])]
    for result in results: print(result.stdout, result.stderr); assert result.returncode == 0 or "192.0.2.1" in result.stderr
    return any(result.returncode == 0 for result in results)
del M[1:]
run(main, "--size", "1G")
