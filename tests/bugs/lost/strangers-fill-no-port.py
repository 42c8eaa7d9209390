# needs: kind=waits cores=4 seconds=10
"""A stranger with no certificate opens 1,500 idle connections to each port of a node, a master and the store, and each kept them all.
Right: no port keeps more than 1,024, a slow caller from another address keeps its connection, and a new node can still join."""
from rig import *
import resource, socket

MOST, FLOOD, OTHER_DESCRIPTORS = 1024, 1500, 20


def descriptors(name):
    return len(os.listdir(f"/proc/{pid(name)}/fd"))


def addresses(name):
    listening = subprocess.run(["ss", "-ltnH", "-p"], capture_output=True, text=True).stdout.splitlines()
    return [line.split()[3].rsplit(":", 1) for line in listening if f"pid={pid(name)}," in line]


def call(address, source):
    return socket.create_connection((address[0], int(address[1])), 20, (source, 0))


def is_open(connection):
    connection.setblocking(False)
    try:
        while connection.recv(65536):
            pass
    except OSError as error:
        return error.errno == errno.EAGAIN
    return False


def main():
    wrong, held = [], []
    for name in "node-0", "master-0", "store":
        assert addresses(name)
        for address in addresses(name):
            before, began = descriptors(name), time.time()
            slow = call(address, "127.250.0.1")
            held += [call(address, "127.250.0.2") for _ in range(FLOOD)]
            time.sleep(1)
            # Every handshake is given up after 10 s.
            taken, is_spared = descriptors(name) - before, is_open(slow) or time.time() - began > 9
            print(f"{name} at {':'.join(address)} has {taken} more descriptors; the slow caller is spared: {is_spared}")
            wrong.append(taken > MOST + OTHER_DESCRIPTORS or not is_spared)
    os.mkdir(M[0] + "/shot"), os.mkdir(late := "/dev/shm/late")
    subprocess.Popen([BIN, "mount", "--config", DIR, "--name", "late", late], stderr=subprocess.DEVNULL)
    until(lambda: os.path.exists(late + "/shot"))
    return any(wrong)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
del M[1:]
run(main)
