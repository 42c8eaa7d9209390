# needs: kind=waits cores=2 seconds=12
"""A farm has a fence agent, and a node is fenced while a program has a log open. Its kernel is made to take the log to be 2^62 bytes long, which
an append or a `stat` then goes by. Right: the size stays true for as long as the machine has power, and the locks stay for as long too."""
from power import *


def size(path: str):
    file = os.open(path, os.O_RDWR | os.O_APPEND); os.read(file, 1)
    return lambda: kernels_size(file)


def main() -> bool:
    use_power_switch(), boot(), save(M[1] + "/log", b"one\n")
    program = Program(lambda: size(M[0] + "/log"))
    sizes = [program.first]
    order = subprocess.Popen([BIN, "fence", "node-0", "--config", DIR], stdout=subprocess.DEVNULL)
    while order.poll() is None:
        sizes.append(program.sees()), time.sleep(0.01)
    assert order.returncode == 0 and logged("fenced; dropped every cache", "node-0")
    print("the kernel's sizes were", set(sizes))
    return set(sizes) - {"4", "nothing"} or not os.path.exists(POWERED_OFF)


use_nodes(2)
run(main, "--size", "1G")
