# needs: kind=waits cores=2 seconds=30
"""A machine fails, is fenced, and is taken out of the farm for good. From then on every node made two commits for each write and sync of a file
that another node had seen, in case that machine came back with the file open. No command showed that, and only a mount under the old name ended it.
Right: `status` names the absent node until an operator says that it has been off. One whose power the agent has cut is not absent."""
from power import *
import json
del M[3:]
absent = lambda: json.loads(gw("status", "--json", "--config", DIR).stdout).get("absent")
def retire(node):
    count = len(logged("member removed"))
    os.kill(pid(node), signal.SIGSTOP), until(lambda: len(logged("member removed")) > count), signal_all([pid(node)], signal.SIGKILL)
def main():
    retire("node-2")
    if absent() is None: return True
    until(lambda: absent() == ["node-2"]); assert "Absent   node-2" in gw("status", "--config", DIR).stdout
    gw("fence", "node-2", "--is-off", "--config", DIR).check_returncode(), until(lambda: absent() == [])

    use_agent("true"), retire("node-2"), until(lambda: logged("a fenced machine has been off")[1:] and absent() == [])
run(main, "--size", "1G")
