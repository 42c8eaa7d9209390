"""A workstation with Linux's own NFS and SMB clients, in QEMU. `make test` does not use it: it checks the light scripts, which send what these clients do.
tests/bugs/by-linux.py has the cases."""
from smb_client import *
import ast, tempfile

INIT = """#!/bin/busybox sh
/bin/busybox mkdir -p /b /dev /proc /sys /tmp /w /usr /etc /sbin /mods; /bin/busybox --install -s /b; export PATH=/b:/usr/bin
chmod 755 /; ln -s /bin/busybox /sbin/modprobe; ln -s busybox /bin/sh; mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev
modprobe -a virtio_pci virtio_net 9pnet_virtio 9p nfsv3 nfsv4 cifs nls_utf8 2>/dev/null
ip link set lo up; ip link set eth0 up; ip address add 10.0.2.15/24 dev eth0; hostname desk$$$RANDOM
mount -t 9p -o ro,cache=loose,msize=512000 usr /usr; mount --bind /usr/lib/x86_64-linux-gnu /lib/x86_64-linux-gnu
stty -echo -icanon; exec /usr/bin/python3 -uS /agent
"""
AGENT = """import os, sys, fcntl, errno, struct, time, mmap
def run(step):
    try: step = compile(step, "", "eval")
    except SyntaxError: step = compile(step, "", "exec")
    return eval(step, globals())
print("\\n@@ None")
for line in sys.stdin:
    try: answer = [run(step) for step in eval(line).split(";; ")][-1]
    except OSError as error: answer = errno.errorcode[error.errno]
    except Exception as error: answer = repr(error)
    print("\\n@@", repr(answer))
"""


def kernel_of(version):
    folder = os.path.expanduser(f"~/.cache/glockworks/workstation-{version}")
    if not os.path.isdir(folder): sys.exit(f"Run tests/bugs/fetch-workstation {version} first.")
    return folder


class Workstation:
    """`desk("a = 1;; a + 1")` runs statements there, and gives the last one's value or the name of its error. The gateway is 10.0.2.2."""
    def __init__(self, version=os.environ.get("KERNEL", "6.1")):
        # QEMU connects from a port of the host's choosing, and NFS takes only those under 1024.
        write("/proc/sys/net/ipv4/ip_unprivileged_port_start", b"0"), write("/proc/sys/net/ipv4/ip_local_port_range", b"500 1023")
        kernel, root = kernel_of(version), tempfile.mkdtemp(dir="/dev/shm")
        shutil.copytree(kernel + "/lib", root + "/lib"), os.mkdir(root + "/bin"), shutil.copy(shutil.which("busybox"), root + "/bin")
        write(root + "/init", INIT.encode()), os.chmod(root + "/init", 0o755), write(root + "/agent", AGENT.encode())
        sh("bash", "-c", r"ldd bin/busybox | grep -oE '\s/[^ ]*' | xargs -r cp -L --parents -t .; find . | cpio --quiet -o -H newc >$0.cpio", root, cwd=root)
        self.machine = subprocess.Popen(
            f"qemu-system-x86_64 -nodefaults -display none -no-reboot -machine q35,sata=off -accel tcg -m 1024 -cpu max,la57=off,erms=off -serial stdio -nic user,model=virtio-net-pci,ipv6=off "
            f"-virtfs local,path=/usr,mount_tag=usr,security_model=none,readonly=on,multidevs=remap -kernel {kernel}/vmlinuz -initrd {root}.cpio".split()
            + ["-append", "console=ttyS0 quiet loglevel=1 panic=-1 mitigations=off no_timer_check cryptomgr.notests"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.answer()

    def answer(self):
        for line in self.machine.stdout:
            if line.startswith(b"@@ "): return ast.literal_eval(line[3:].decode().strip())
            if line.strip(): print("workstation:", line.decode(errors="replace").strip())
        raise EOFError("the workstation has ended")

    def __call__(self, code):
        self.machine.stdin.write(repr(code).encode() + b"\n"), self.machine.stdin.flush()
        return self.answer()

    def mount(self, kind, share="farm"):
        """Mounts the farm, or an SMB share, at /w, which becomes the working directory. `kind` is "smb", or a version of NFS."""
        how = f"cifs //10.0.2.2/{share} -o ip=10.0.2.2,user=nobody,pass=secret" if kind == "smb" else \
              f"nfs 10.0.2.2:/farm -o addr=10.0.2.2,vers={kind},proto=tcp" + (",nolock,mountproto=tcp" if kind == "3" else ",clientaddr=10.0.2.15")
        words = how.split()
        assert self(f"os.chdir('/');; os.seteuid(0);; os.system('umount -l /w 2>/dev/null; mount -i -t {words[0]} -o {words[3]} {words[1]} /w')") == 0
        self("os.chdir('/w')" + ("" if kind == "smb" else f";; os.seteuid({ARTIST})"))
