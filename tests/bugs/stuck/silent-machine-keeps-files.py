# needs: kind=waits cores=2 seconds=70
"""A farm has no fence agent, and a machine that has a boot and a /run of its own falls silent. Its files' locks waited for an operator.
Right: with a watchdog they move, once that has reset the machine or the machine has emptied its cache. An unmount stops the watchdog.
The watchdog is a pipe that this script reads, and a preloaded library answers the request for its timeout. No real one is opened."""
from proofs import *
from power import Program, mapping
import select, uuid
FAR, ADDRESS, PIPE = "/dev/shm/far", "192.0.2.7", "/dev/shm/watchdog"
LIBRARY = r'''
#include <linux/watchdog.h>
#include <sys/syscall.h>
long syscall(long, ...);
int ioctl(int file, unsigned long request, void *argument) {
    return request == WDIOC_SETTIMEOUT ? 0 : syscall(SYS_ioctl, file, request, argument);
}'''
marked = lambda: {int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/environ") if "RIG_MARK=far" in attempt(lambda: open(path, errors="replace").read())}


class Machine:
    def __init__(self):
        self.state, self.programs, pipe = "running", [], os.open(PIPE, os.O_RDWR)
        threading.Thread(target=self.watch, args=(pipe,), daemon=True).start()
        with open("/dev/shm/boot", "w") as file: print(uuid.uuid4(), file=file)
        apart = 'mount --bind /dev/shm/boot /proc/sys/kernel/random/boot_id && mount -t tmpfs none /run && exec "$@"'
        command = [BIN, "mount", FAR, "--name", "far", "--address", ADDRESS, "--config", DIR]
        count = len(logged("member has a watchdog"))
        self.daemon = subprocess.Popen(["unshare", "-m", "--propagation", "unchanged", "sh", "-c", apart, "sh", *command], env={**os.environ, "RIG_MARK": "far", "LD_PRELOAD": "/dev/shm/watchdog.so"})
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
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "/dev/shm/watchdog.so", "-x", "c", "-"], input=LIBRARY, text=True, check=True)
    os.mkfifo(PIPE), os.mkdir(FAR), subprocess.run(f"ip address add {ADDRESS}/32 dev lo && mount --make-shared /dev/shm", shell=True, check=True)
    text = open(DIR + "/cluster.toml").read()
    if "# watchdog = " not in text: return True
    with open(DIR + "/cluster.toml", "w") as file: file.write(re.sub("# watchdog = .*", f'watchdog = "{PIPE}"', text))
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
