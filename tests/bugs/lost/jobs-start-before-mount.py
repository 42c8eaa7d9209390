# needs: kind=waits cores=2 seconds=3
"""Neither documented way to mount at boot was ordered before `remote-fs.target`, and the unit gave up after 90 s, so jobs could start on the bare folder.
Right: systemd orders both before that target, and waits for them for good. It is asked for its plan, and runs nothing."""
from tools import *
import pathlib, re
PROJECT, WORK = pathlib.Path(__file__).resolve().parents[3], pathlib.Path("/dev/shm/units")
def main():
    WORK.mkdir(); (WORK / "fstab").write_text(re.search(r"echo '(.*)' >> /etc/fstab", (PROJECT / "docs/deployment.md").read_text())[1] + "\n")
    subprocess.run(["/lib/systemd/system-generators/systemd-fstab-generator", WORK, WORK, WORK], env={"SYSTEMD_FSTAB": WORK / "fstab"}, check=True)
    shutil.copy(PROJECT / "packaging/systemd/glockworks-mount@.service", WORK)
    (WORK / "farm.target").write_text("[Unit]\nWants=remote-fs.target mnt-farm.mount glockworks-mount@mnt-farm.service\n")
    subprocess.run(["chmod", "-R", "a+rX", WORK], check=True)
    plan = subprocess.run(["/lib/systemd/systemd", "--test", "--system", "--unit=farm.target", "--no-pager"], user=65534, cwd="/",
                          env={"SYSTEMD_UNIT_PATH": f"{WORK}:/lib/systemd/system"}, capture_output=True, text=True, check=True).stdout
    def is_safe(name, timeout):
        unit = plan.split(f"-> Unit {name}:")[1].split("-> Unit ")[0]
        found = "Before: remote-fs.target" in unit, f"{timeout}: infinity" in unit; print(name, "is ordered, and waits for good:", found)
        return all(found)
    return not all([is_safe("mnt-farm.mount", "TimeoutSec"), is_safe("glockworks-mount@mnt-farm.service", "TimeoutStartSec")])
verdict(main())
