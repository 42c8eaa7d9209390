# needs: kind=waits cores=2 seconds=70
"""A farm has no fence agent, and a machine that has a boot and a /run of its own falls silent. Its files' locks waited for an operator.
Right: with a watchdog they move, once that has reset the machine or the machine has emptied its cache. An unmount stops the watchdog.
The watchdog is a pipe that this script reads, and a preloaded library answers the request for its timeout. No real one is opened."""
from proofs import *
from watchdog import *
import select, uuid
FAR = "/dev/shm/far"


class Machine:
    def __init__(self):
        self.state, self.programs, pipe = "running", [], os.open(DEVICE, os.O_RDWR)
        threading.Thread(target=self.watch, args=(pipe,), daemon=True).start()
        with open("/dev/shm/boot", "w") as file: print(uuid.uuid4(), file=file)
        apart = 'mount --bind /dev/shm/boot /proc/sys/kernel/random/boot_id && mount -t tmpfs none /run && exec "$@"'
        command = [BIN, "mount", FAR, "--name", "far", "--address", ADDRESS, "--config", DIR]
        count = len(logged("member has a watchdog"))
        self.daemon = subprocess.Popen(["unshare", "-m", "--propagation", "unchanged", "sh", "-c", apart, "sh", *command], env=ENVIRONMENT)
        until(lambda: os.path.exists(FAR + "/scene") and len(logged("member has a watchdog")) > count and len(marked()) == 4)

    def watch(self, pipe):
        food = os.read(pipe, 1)
        while food and not food.endswith(b"V"): food = select.select([pipe], [], [], 6)[0] and os.read(pipe, 4096)
        if not food: signal_all([*self.programs, *marked()], signal.SIGKILL)
        self.state = "stopped" if food else "reset"

    def reader(self):
        reader = Program(lambda: mapping(FAR + "/scene")); self.programs.append(reader.process)
        return reader


def main():
    install_watchdog(), os.mkfifo(DEVICE), os.mkdir(FAR), subprocess.run("mount --make-shared /dev/shm", shell=True, check=True)
    save(M[0] + "/scene", b"one"); machine = Machine()

    # Only the daemon stands still. Its sentry gives no farewell, so the watchdog is the only proof.
    reader = machine.reader(); assert reader.first == "one"
    os.kill(machine.daemon.pid, signal.SIGSTOP), Change(save, M[0] + "/scene", b"two").must_end()
    assert machine.state == "running" and reader.sees() == "nothing"
    os.kill(machine.daemon.pid, signal.SIGCONT), until(lambda: attempt(lambda: open(FAR + "/scene").read()) == "two")

    os.kill(reader.process, signal.SIGKILL), machine.daemon.terminate(), until(lambda: machine.state != "running")
    assert machine.state == "stopped"; until(lambda: not marked()); machine = Machine()

    # Nobody is left to empty the cache, and the feeder runs on.
    reader = machine.reader(); assert reader.first == "two"
    signal_all([it for it in marked() if open(f"/proc/{it}/comm").read() != "watchdog-feeder\n"], signal.SIGSTOP); assert reader.sees() == "two"
    Change(save, M[0] + "/scene", b"end").must_end(); assert machine.state == "reset"


use_nodes(2)
run(main, "--size", "1G")
