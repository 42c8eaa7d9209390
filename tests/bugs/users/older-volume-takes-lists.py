# needs: kind=waits cores=2 seconds=8
"""A volume of an earlier release lacks the feature bit for access control lists, and so does one from `format --no-access-lists`.
Right: it refuses a list and changes nothing, heeds the umask, and takes lists after `glockworks upgrade --access-lists`."""
from rig import *
def bar(): return subprocess.run(["setfacl", "-m", "u:1001:-,m::rw", M[0] + "/plate"], capture_output=True, text=True).stderr
def may_read(): return wait(fork(lambda: int(os.access(M[1] + "/plate", os.R_OK)), 1001))
def restart_after(*command): gw("down", DIR).check_returncode(), gw(*command, "--config", DIR).check_returncode(), start()
def main():
    restart_after("format", "--force", "--no-access-lists")
    os.umask(0o022), open(M[0] + "/plate", "x").close()
    assert "Operation not supported" in bar() and os.stat(M[1] + "/plate").st_mode == 0o100644 and may_read()
    restart_after("upgrade", "--access-lists")
    return bar() or may_read()
del M[2:]
run(main, "--size", "1G")
