# needs: kind=waits cores=2 seconds=4
"""A dynamic loader that lies on the volume cannot be opened for writing for as long as a program has it mapped. Right: as on Linux, only `execve` keeps writers out."""
from tools import *
def trial(here, there):
    loader = next(line.split()[-1] for line in open("/proc/self/maps") if "/ld-" in line); shutil.copy(loader, here + "/loader")
    subprocess.run(["cc", "-w", "-xc", "-", "-o", DIR + "/program", f"-Wl,--dynamic-linker={here}/loader"], input="int main() { write(1, \".\", 1); pause(); }", text=True, check=True)
    program = subprocess.Popen([DIR + "/program"], stdout=subprocess.PIPE); assert program.stdout.read(1)
    answer = attempt(lambda: os.close(os.open(there + "/loader", os.O_WRONLY))); print(there, answer or "opened"); program.kill(), program.wait()
    return answer == "ETXTBSY"
def main():
    assert not trial(DIR, DIR)
    return trial(M[0], M[1])
run(main)
