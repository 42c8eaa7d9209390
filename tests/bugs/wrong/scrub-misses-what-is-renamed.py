# needs: kind=waits cores=2 seconds=10
"""While `scrub` is in one folder, another node renames the folder above, and moves a damaged file into a folder that `scrub` has finished.
It skips what is left, and the moved file. Right (P450): it names every damaged file, once."""
from tools import *
import fcntl

MARK = b"this block will go bad"


def is_printing(process: int) -> bool:
    calls = (str(attempt(lambda: open(it).read())) for it in glob.glob(f"/proc/{process}/task/*/syscall"))
    return any(call.split()[1:2] == ["0x1"] and call.startswith("1 ") for call in calls)


def main() -> bool:
    for folder in "abcd":
        os.makedirs(f"{M[0]}/show/{folder}")
    finished, current, later, last = os.listdir(M[0] + "/show")
    for folder, name in (current, "first"), (later, "stays"), (last, "moves"):
        save(f"{M[0]}/show/{folder}/{name}", MARK + bytes(8192))
    leave_only_the_store()
    for address in addresses_of(MARK):
        flip(address)
    start()

    # A full pipe holds it at its first find.
    report, output = os.pipe()
    os.write(output, b"\n" * fcntl.fcntl(output, fcntl.F_SETPIPE_SZ, 4096))
    scrub = subprocess.Popen([BIN, "scrub", "--jobs", "1", M[0] + "/show"], stdout=output)
    os.close(output), until(lambda: is_printing(scrub.pid))
    os.rename(f"{M[1]}/show/{last}/moves", f"{M[1]}/show/{finished}/moves")
    os.rename(M[1] + "/show", M[1] + "/renamed")

    print(text := open(report).read().strip())
    named = re.findall(r"damaged: .*/(\w+): bytes", text)
    assert scrub.wait() == 1 and named[0] == "first" and "Not checked: 0." in text
    return sorted(named) != ["first", "moves", "stays"]


del M[2:]
run(main, "--size", "1G")
