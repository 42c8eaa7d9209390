# needs: kind=waits cores=2 seconds=8
"""A node is fenced while it runs a program. The program goes on, and another node can open it for writing. Right: ETXTBSY for as long as it runs."""
from tools import *
def main():
    save(M[1] + "/program", open("/bin/sleep", "rb").read()), os.chmod(M[1] + "/program", 0o755)
    program = subprocess.Popen([M[0] + "/program", "300"]); try_to_open = lambda: attempt(lambda: os.close(os.open(M[1] + "/program", os.O_WRONLY)))
    assert try_to_open() == "ETXTBSY"
    until(lambda: open(f"/proc/{program.pid}/stat").read().split()[2] == "S")
    os.kill(pid("node-0"), signal.SIGSTOP), until(lambda: logged("marked dead"))
    with contextlib.suppress(TimeoutError): until(lambda: try_to_open() is None, 20)
    answer, is_running = try_to_open(), program.poll() is None; print("the open gave", answer or "success", "and the program is running:", is_running)
    return answer is None and is_running
del M[2:]
run(main)
