"""Mock fence agents. None of them reaches anything outside the script's own namespaces."""
from watch import *
import select
AGENT, MACHINE, POWERED_OFF = "/dev/shm/agent", "/dev/shm/machine", "/dev/shm/powered-off"
KEEPERS = ["etcd-0", "master-0", "master-1", "master-2"]


def write_agent(off, status="true"):
    """Each action is a shell command, which has the agent's input in $input. Returns the line for the configuration."""
    with open(AGENT, "w") as file:
        file.write(f"#!/bin/sh\ninput=$(cat)\ncase $input in\n*action=metadata*) echo '<resource-agent/>';;\n*action=status*) {status};;\n*) {off};;\nesac\n")
    os.chmod(AGENT, 0o755)
    return f'fence_agent = "{AGENT}"'


def configure(line, more=""):
    """Stops the cluster that `up` made, and gives it an agent."""
    assert gw("down", DIR).returncode == 0
    text, count = re.subn(r"(?m)^fence_agent = .*", line, open(DIR + "/cluster.toml").read()); assert count == 1
    with open(DIR + "/cluster.toml", "w") as file: file.write(text + more)


def use_agent(off):
    configure(write_agent(off)), start()


def use_power_switch():
    """An agent for node-0 that takes longer than a lease, and then kills the processes that have been put on its machine."""
    use_agent(f"test $GLOCKWORKS_NODE = node-0 || exit; sleep 3; kill -KILL $(cat {MACHINE}); touch {POWERED_OFF}")


def use_agent_with_a_list():
    """For two machines. It only notes their names."""
    configure(write_agent(f"echo $GLOCKWORKS_NODE >>{POWERED_OFF}"), "\n[fence_agent.machines]\nnode-0 = {}\nnode-1 = {}\n"), start()


def kill_together(names):
    processes = [pid(it) for it in names]; ends = [os.pidfd_open(it) for it in processes]
    signal_all(processes, signal.SIGSTOP), signal_all(processes, signal.SIGKILL), until(lambda: len(select.select(ends, [], [], 0)[0]) == len(ends))


def lose_the_view():
    """So that a new era begins."""
    kill_together(KEEPERS), shutil.rmtree(DIR + "/etcd-0"), gw("up", DIR, "--only", ",".join(KEEPERS)).check_returncode()


def put_on_machine(*processes):
    with open(MACHINE, "a") as file: print(*processes, file=file)


def boot():
    """Starts node-0 anew, and returns its daemon, supervisor and undertaker."""
    if not os.path.exists(POWERED_OFF): stop("node-0")
    for path in MACHINE, POWERED_OFF: attempt(os.unlink, path)
    processes = start_traced("node-0"); put_on_machine(*processes)
    return processes


class Program:
    """Runs on node-0's machine. `begin` is called there, and returns how to look at something."""
    def __init__(self, begin):
        (asked, self.ask), (self.answers, answer) = os.pipe(), os.pipe()
        def run():
            look = begin()
            while True: os.write(answer, str(attempt(look)).encode()), os.read(asked, 1)
        self.process = fork(run); os.close(answer), put_on_machine(self.process)
        self.first = os.read(self.answers, 4096).decode()

    def sees(self, seconds=2):
        """Nothing, if it waits or has died."""
        os.write(self.ask, b".")
        return select.select([self.answers], [], [], seconds)[0] and os.read(self.answers, 4096).decode() or "nothing"


def mapping(path):
    view = mmap.mmap(os.open(path, os.O_RDONLY), 3, prot=mmap.PROT_READ)
    return lambda: view[:3].decode()
