# needs: cores=2 seconds=15
"""A user's first call on a volume that has only just been mounted gives EACCES, though the modes allow it. It is a race.
Right: once the mount has been announced, it works.
Cause: the daemon announced the mount while it was fitting its latch, which makes the kernel disregard the root's mode."""
from tools import *
VIEW = "/dev/shm/view"
del M[1:]


def main():
    subprocess.run(["sed", "-i", r"s/^\(# \)\?hold_seconds = .*/hold_seconds = 10/", DIR + "/cluster.toml"], check=True)
    open(f"{M[0]}/scene", "w").close(), os.chmod(f"{M[0]}/scene", 0o644), subprocess.run(["sync", "-f", M[0]], check=True)
    gw("snapshot", "create", "monday", "--config", DIR).check_returncode(), os.mkdir(VIEW)
    for turn in range(20):
        daemon = subprocess.Popen([BIN, "snapshot", "mount", "--foreground", "monday", VIEW, "--config", DIR], stdout=subprocess.PIPE)
        os.seteuid(54321)
        try:
            assert os.read(daemon.stdout.fileno(), 1)
            os.stat(f"{VIEW}/scene")
        except PermissionError:
            print("refused in turn", turn)
            return True
        finally:
            os.seteuid(0)
            daemon.terminate()
            daemon.wait()


run(main, "--size", "1G")
