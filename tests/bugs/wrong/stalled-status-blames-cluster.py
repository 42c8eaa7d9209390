# needs: kind=waits cores=2 seconds=6
"""`glockworks status` gets no processor for 3 s, as on a busy machine. It then says that sound processes do not answer, or that the cluster is not running.
Right: it notices that it stood still, asks again, and says that all is well.
With CONTROL=1 it is stopped for only 0.1 s."""
from tools import *


def has_a_connection(process):
    sockets = {attempt(os.readlink, path) for path in glob.glob(f"/proc/{process}/fd/*")}
    return any(f"socket:[{line.split()[9]}]" in sockets for line in list(open("/proc/net/tcp"))[1:])


def stalled_status():
    status = subprocess.Popen([BIN, "status", "--config", DIR], stdout=subprocess.PIPE, text=True)
    while status.poll() is None:
        status.send_signal(signal.SIGSTOP)
        if has_a_connection(status.pid):
            time.sleep(0.1 if os.environ.get("CONTROL") else 3), status.send_signal(signal.SIGCONT)
            break
        status.send_signal(signal.SIGCONT), time.sleep(0.0005)
    print(status.communicate()[0].splitlines()[-1])
    return status.returncode


def main():
    until(lambda: gw("status", "--config", DIR).returncode == 0)
    return any(stalled_status() for _ in range(3))


del M[2:]
run(main, "--size", "1G")
