# needs: kind=waits cores=2 seconds=50
"""As `new-program-is-overtaken`, where nine nodes share the machine. Each then looks only for threads that have sent it a request. Right: the call ends within 30 s."""
import runpy
from rig import *
M[:] = [f"{DIR}/mnt/{node}" for node in range(9)]
runpy.run_path(os.path.dirname(__file__) + "/new-program-is-overtaken.py")
