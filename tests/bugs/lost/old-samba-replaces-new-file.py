# needs: cores=2 seconds=10
"""As smb-rename-replaces-new-file, with Debian 12's own Samba 4.17. A rename that forbids replacing removes the file that the farm has just made.

Right: one of the two is refused (P2, P21, P23).

Cause: that version keeps no descriptor of what it has found under the new name, so the node cannot tell what it has seen."""
import os, runpy

os.environ["OLD_SERVERS"] = "1"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "smb-rename-replaces-new-file.py"))
