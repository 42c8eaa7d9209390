# needs: kind=busy cores=1 seconds=90 gigabytes=2
# What any kind of sync has confirmed survives the node's death, and no sync succeeds for a node that is frozen or dead.
daemon() { head -n 1 farm/run/node-0.pid | cut -d' ' -f1; }
# The supervisor and the undertaker have the same loop device open.
family() {
    device=$(ls -l /proc/$(daemon)/fd | grep -o '/dev/loop[0-9]*$' | head -n 1)
    for process in /proc/[0-9]*; do ls -l $process/fd 2>/dev/null | grep -q "$device\$" && echo ${process#/proc/}; done
}
restart() { umount -l farm/mnt/0 2>/dev/null || true; glockworks up farm >/dev/null; }
hear_of_the_crash() { sync -f farm/mnt/0 2>/dev/null || true; }

glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls --lose-unflushed
for case in syncfs sync msync fsync crowd umount frozen dead; do
    echo "confirm $case"
    hear_of_the_crash
    confirm $case "$(daemon)"
    restart
done

echo "The machine's own sync does not use the crash's error up"
sync
confirm lost "$(daemon)"
sync -f farm/mnt/0

echo "All three processes are killed"
[ "$(family | wc -l)" = 3 ]
confirm dead $(family)
restart
hear_of_the_crash

echo "A clean stop leaves nothing behind, and nothing in the kernel's log"
dmesg -c >/dev/null
glockworks down farm
sleep 3
[ -z "$(ls -d /sys/block/*/loop /sys/fs/fuse/connections/* 2>/dev/null; dmesg | grep -i error)" ]
