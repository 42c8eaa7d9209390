# needs: kind=waits cores=2 seconds=5
"""The daemon finds no `stack` in `/proc`, as on a kernel without CONFIG_STACKTRACE. A `mkdir` through an io_uring, of a name that exists, then gives ESTALE if the name that its thread
looked up before has gone. And a dynamic loader that is mapped cannot be opened for writing. Right: EEXIST, and success."""
from tools import *
MKDIRAT, OPENAT, AT_FDCWD, TURNS = 37, 257, -100, 10
def hide_stacks(thread, arguments, answer):
    path = attempt(memory_of, thread, arguments[1], 64)
    answer(errno.ENOENT if isinstance(path, bytes) and path.split(b"\0")[0].endswith(b"/stack") else 0)
def make_directory(parent, name):
    ring, name = Ring(), ctypes.create_string_buffer(name.encode())
    ring.entry[:] = struct.pack("BBHiQQI", MKDIRAT, 0, 0, parent, 0, ctypes.addressof(name), 0o755).ljust(64, b"\0"); ring.submit()
    return errno.errorcode.get(-ring.result(), "made")
def make_directories():
    for turn in range(TURNS): os.makedirs(f"{M[1]}/scenes/{turn}"), os.makedirs(f"{M[1]}/shots/{turn}")
    scenes, shots, answers = os.open(M[0] + "/scenes", os.O_RDONLY), os.open(M[0] + "/shots", os.O_RDONLY), []
    for turn in range(TURNS):
        os.fstat(shots); answers.append(make_directory(scenes, str(turn)))
        os.rmdir(f"{M[1]}/scenes/{turn}"); answers.append(make_directory(shots, str(turn)))
    return answers
def open_mapped_loader():
    shutil.copy(next(line.split()[-1] for line in open("/proc/self/maps") if "/ld-" in line), M[0] + "/loader")
    subprocess.run(["cc", "-w", "-xc", "-", "-o", DIR + "/program", f"-Wl,--dynamic-linker={M[0]}/loader"], input="int main() { write(1, \".\", 1); pause(); }", text=True, check=True)
    assert subprocess.Popen([DIR + "/program"], stdout=subprocess.PIPE).stdout.read(1)
    return attempt(lambda: os.close(os.open(M[1] + "/loader", os.O_WRONLY)))
def main():
    made, opened = make_directories(), open_mapped_loader(); print("mkdir gave", *made, "and the open", opened or "success")
    return "ESTALE" in made or opened == "ETXTBSY"
del M[2:]
intercept(OPENAT, hide_stacks, spared=AT_FDCWD)   # the daemon opens them from a descriptor, and this script must not wait for itself
os._exit(wait(fork(lambda: run(main))))         # in a child, since starting a program holds Python's lock, which `hide_stacks` needs
