# needs: kind=waits cores=2 seconds=5
"""Programs on two nodes lock and map one file. The one on node 0 only reads it, and its node crashes just afterwards. The other is killed, though nothing was lost. Right (P17, P262): it lives."""
from mappers import *
run(lambda: is_killed_after(lambda page: None), "--size", "1G")
