# needs: cores=2 seconds=15
"""A large file is emptied just before the farm stops, so its checksums still wait to be freed. `fsck` calls the volume damaged. It is a race.
Right: it finds no problem."""
from tools import *
import json
del M[1:]


def stop_with_blocks_to_free() -> dict:
    file = os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY)
    for _ in range(256): os.write(file, b"x" * (1 << 20))
    daemon = pid("node-0")
    os.fsync(file), os.ftruncate(file, 0), os.fsync(file), os.kill(daemon, signal.SIGKILL), attempt(os.close, file)
    gw("down", DIR)
    return json.loads(gw("fsck", "--json", "--config", DIR).stdout)


def main() -> bool:
    problems = {it["description"] for it in stop_with_blocks_to_free()["problems"]}; print(problems)
    assert all("offcuts" in it for it in problems)
    return bool(problems)


run(main, "--size", "1G")
