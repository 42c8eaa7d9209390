# needs: kind=busy cores=1 seconds=40 gigabytes=2
# A read-only mount, which these kernels need to be writable for a moment as it is made, serves reads and refuses changes.
glockworks up farm --nodes 1 --masters 1 --size 8G --no-tls
echo shot >farm/mnt/0/scene
mkdir viewer
glockworks mount viewer --config farm --name viewer --read-only >viewer.log 2>&1 &
until grep -q ' /tmp/viewer ' /proc/mounts; do kill -0 $!; sleep 1; done
[ "$(cat viewer/scene)" = shot ]
touch viewer/new 2>&1 | grep 'Read-only'
umount viewer
wait $!
