# needs: kind=waits cores=2 seconds=3
"""systemd suspends a machine that has a volume mounted, which then wakes with old names and pages. No test may suspend, so this runs the unit's command itself.
Right: the unit that sleep.target requires fails while the volume is mounted, and only then."""
from tools import *
import shlex
UNIT = os.path.join(os.path.dirname(__file__), "../../../packaging/systemd/glockworks-awake.service")
def may_sleep():
    commands = re.findall("^ExecStart=(.*)", open(UNIT).read(), re.M) if os.path.exists(UNIT) else []
    return all(subprocess.run(shlex.split(command)).returncode == 0 for command in commands)
def main():
    sleeps_while_mounted = may_sleep(); assert gw("down", DIR).returncode == 0
    assert may_sleep() or any("glockworks" in line.split()[2] for line in INHERITED)
    return sleeps_while_mounted
del M[1:]
run(main)
