"""A cluster that release 0.6.0 has made, and so is at level 15."""
from rig import *
import re

CHECKOUT = os.path.dirname(sys.modules["rig"].__file__) + "/../.."


def unpack(*parts):
    os.makedirs(DIR, 0o755, exist_ok=True)
    subprocess.run(["tar", "-xf", CHECKOUT + "/tests/volumes/16e49e38-full.tar.xz", "-C", DIR, *parts], check=True)


def level():
    found = []
    until(lambda: found.extend(re.findall(r'"level":(\d+)', gw("status", "--json", "--config", DIR).stdout)) or found)
    print("the cluster is at level", found[0])
    return int(found[0])
