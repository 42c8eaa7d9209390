# needs: kind=waits cores=2 seconds=4
"""The configuration names a command that root runs. A user who owns a folder above it can swap its folder for another, and no command objects.
Right: such a configuration is refused, as one in a user's own folder is."""
from tools import *
def main():
    assert gw("status", "--config", DIR).returncode == 0
    os.mkdir(above := "/dev/shm/user"), os.chown(above, 54321, 54321), os.mkdir(above + "/cluster")
    subprocess.run(["mount", "--bind", DIR, above + "/cluster"], check=True)
    status = gw("status", "--config", above + "/cluster"); print("under a user's folder, `status` exits with", status.returncode, status.stderr)
    return status.returncode == 0
run(main)
