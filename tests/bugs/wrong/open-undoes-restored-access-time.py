# needs: kind=waits cores=2 seconds=20
"""A backup opens a file that nobody has read for a day, and puts its time of access back at once. The open is recorded after that, so the file looks just read.
Right: the time is what `utimensat` set, since that came last (docs/semantics.md)."""
from tools import *

LONG_AGO = int(time.time()) - 100 * 86400
NAMES = [f"/texture-{number}" for number in range(200)]


def back_up(path: str) -> None:
    file = os.open(path, os.O_RDONLY)
    os.utime(file, (LONG_AGO, LONG_AGO))
    os.close(file)


def main() -> bool:
    for name in NAMES:
        save(M[0] + name, b"pixels"), os.utime(M[0] + name, (LONG_AGO, LONG_AGO))
    for number, name in enumerate(NAMES):
        # After a second's rest the daemon first reads the mount table again, which makes the record later still.
        if number < 10:
            time.sleep(1.1)
        back_up(M[0] + name)
    time.sleep(1)
    stamped = [name for name in NAMES if os.stat(M[0] + name).st_atime != LONG_AGO]
    print(len(stamped), "of", len(NAMES), "files lost the time that was set")
    return bool(stamped)


del M[1:]
run(main, "--size", "1G")
