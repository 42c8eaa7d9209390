"""A mock watchdog. Its device is a path in /dev/shm, and a preloaded library answers the requests for its abilities and its timeout. No real one is opened."""
from power import *
DEVICE, LIBRARY, ADDRESS = "/dev/shm/watchdog", "/dev/shm/watchdog.so", "192.0.2.7"
SOURCE = r"""
#include <linux/watchdog.h>
#include <sys/syscall.h>
long syscall(long, ...);
int ioctl(int file, unsigned long request, void *argument) {
    if (request == WDIOC_GETSUPPORT) return *(struct watchdog_info *)argument = (struct watchdog_info){OPTIONS, 0, IDENTITY}, 0;
    if (request != WDIOC_SETTIMEOUT) return syscall(SYS_ioctl, file, request, argument);
    *(int *)argument *= SLOWNESS;
    return 0;
}"""
ENVIRONMENT = {**os.environ, "RIG_MARK": "far", "LD_PRELOAD": LIBRARY}
marked = lambda: {int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/environ") if "RIG_MARK=far" in attempt(lambda: open(path, errors="replace").read())}


def build_library(slowness=1, options="WDIOF_MAGICCLOSE", identity="mock"):
    settings = [f"-DSLOWNESS={slowness}", f"-DOPTIONS={options}", f'-DIDENTITY="{identity}"']
    subprocess.run(["cc", "-shared", "-fPIC", *settings, "-o", LIBRARY, "-x", "c", "-"], input=SOURCE, text=True, check=True)


def install_watchdog(slowness=1):
    """Only a node that is mounted at ADDRESS opens it. Its timeout is that many times what the node asks for."""
    build_library(slowness)
    subprocess.run(f"ip address add {ADDRESS}/32 dev lo", shell=True, check=True)
    text, count = re.subn("# watchdog = .*", f'watchdog = "{DEVICE}"', open(DIR + "/cluster.toml").read()); assert count == 1
    with open(DIR + "/cluster.toml", "w") as file: file.write(text)


def boot_with_slow_watchdog():
    """Starts node-0 anew, and returns its processes. Its fencing has two stages, and the watchdog is too slow to end the second."""
    stop("node-0"), install_watchdog(slowness=100), open(DEVICE, "w").close()
    subprocess.Popen([BIN, "mount", M[0], "--name", "node-0", "--address", ADDRESS, "--config", DIR], env=ENVIRONMENT, stderr=open(DIR + "/log/far", "w"))
    until(lambda: os.path.ismount(M[0]) and logged("member has a watchdog") and len(marked()) == 4)
    put_on_machine(*marked())
    return marked()
