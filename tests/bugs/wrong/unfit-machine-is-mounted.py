# needs: kind=waits cores=2 seconds=5
"""A node starts on a machine that lacks something on which its answers rest. Right: it refuses before it joins, and says what to do.
And it can be killed in the middle of trying its kernel."""
from unfit import *
def larger_pages():
    source = """#include <dlfcn.h>
        #include <unistd.h>
        long sysconf(int name) { return name == _SC_PAGESIZE ? 65536 : ((long (*)(int))dlsym(RTLD_NEXT, "sysconf"))(name); }"""
    subprocess.run(["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-xc", "-", "-o", DIR + "/pages.so"], input=source, text=True, check=True)
    os.environ["LD_PRELOAD"] = DIR + "/pages.so"
def no_nice(): assert libc.prctl(24, 23, 0, 0, 0) == 0           # PR_CAPBSET_DROP
def no_real_time(): skip_calls(144, errno.EPERM)                 # sched_setscheduler
def silent_syncfs(): skip_calls(306, 0)
def loop_devices(are_there): subprocess.run(["umount", "/dev/loop-control"] if are_there else ["mount", "--bind", "/dev/null", "/dev/loop-control"], check=True)
def at_a_raise(act):
    def is_a_raise(thread, parts):
        header, _, byte, length = struct.unpack("4Q", memory_of(thread, parts, 32))
        return (byte, length) == (0, 1) and memory_of(thread, header + 4, 4) == struct.pack("i", 4)   # FUSE_NOTIFY_STORE
    intercept(WRITEV, lambda thread, arguments, answer: act(thread, answer) if attempt(is_a_raise, thread, arguments[1]) is True else answer())
def main():
    cases = [(larger_pages, "4 KiB pages"), (lambda: hide(b"io"), "CONFIG_TASK_IO_ACCOUNTING"), (no_nice, "CAP_SYS_NICE"), (no_real_time, "allows real time"),
             (lambda: at_a_raise(lambda _, answer: answer(errno.EFAULT)), "raise a file's size"), (silent_syncfs, "6.16 and 6.17")]
    mounted = [refusal for change, refusal in cases if mounts_after(change, refusal)]
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", "/run"], check=True)
    if mounts_after(lambda: None, "make /run writable"): mounted.append("make /run writable")
    subprocess.run(["umount", "/run"], check=True)
    loop_devices(False)
    if mounts_after(lambda: None, "modprobe loop"): mounted.append("modprobe loop")
    loop_devices(True)
    print("it mounted in place of saying", mounted)
    if mounted: return True
    assert not mounts_after(lambda: at_a_raise(lambda thread, _: os.kill(thread, signal.SIGKILL)), "")
    assert mounts_after(lambda: None)
del M[1:]
run(main)
