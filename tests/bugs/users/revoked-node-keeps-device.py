# needs: kind=waits cores=2 seconds=8
"""A machine that has a SAN volume is revoked. `revoke` succeeds, though the machine can still write the device.
Right: it fails, and says what to do, until the operator has given their word that the array has shut the machine out."""
from shared_device import *
from tools import *

gw("certify", *CONFIG, "render", "/dev/shm/render").check_returncode()
revoked = gw("revoke", *CONFIG, "render"); print(revoked.stdout, revoked.stderr)
if revoked.returncode == 0: verdict(True)
assert "unmap the volume" in revoked.stderr and "no word from" not in revoked.stderr
gw("revoke", *CONFIG, "render", "--has-no-disk").check_returncode()
verdict(False)
