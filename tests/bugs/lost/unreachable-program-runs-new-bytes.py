# needs: kind=waits cores=2 seconds=50
"""A program is overwritten while its node is fenced, and its file is out of reach when that node joins again. As soon as the file is back, a reader brings
its pages in, and the program runs them. Right: it is killed first, and the reader gets the new bytes."""
from tools import *
SHELL = open("/bin/dash", "rb").read(); NEW = SHELL.replace(b"not found", b"OVERWROTE")
def main():
    save(M[1] + "/shell", SHELL), os.chmod(M[1] + "/shell", 0o755); save(M[0] + "/free", b"data"); free = os.open(M[0] + "/free", os.O_RDONLY)
    program = subprocess.Popen([M[0] + "/shell", "-c", "echo; read line; type nothing"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert program.stdout.readline(); reader = os.open(M[0] + "/shell", os.O_RDONLY)
    os.kill(pid("node-0"), signal.SIGSTOP); until(lambda: logged("member removed", "master"))
    until(lambda: attempt(lambda: os.close(os.open(M[1] + "/shell", os.O_WRONLY))) != "ETXTBSY")
    file = os.open(M[1] + "/shell", os.O_WRONLY); os.pwrite(file, NEW, 0), os.fsync(file), os.close(file)
    # Node 1 has the file's lock, and without etcd it cannot be fenced.
    os.kill(pid("node-1"), signal.SIGSTOP); os.kill(pid("node-0"), signal.SIGCONT); until(lambda: len(logged("joined", "node-0")) > 1)
    os.kill(pid("etcd-0"), signal.SIGSTOP); until(lambda: logged("out of reach", "node-0"), 90); until(lambda: attempt(os.pread, free, 4, 0) == b"data", 90)
    os.kill(pid("node-1"), signal.SIGCONT); os.kill(pid("etcd-0"), signal.SIGCONT); end = time.time() + 60
    while isinstance(found := attempt(os.pread, reader, len(SHELL), 0), str): assert time.time() < end
    said = program.communicate(b"\n")[0]; print(f"it said {said}, and ended with {program.returncode}")
    assert found == NEW
    return said != b"" or program.returncode != -signal.SIGKILL
run(main, "--size", "1G")
