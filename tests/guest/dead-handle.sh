# needs: kind=busy cores=1 seconds=25 gigabytes=2
# A dead mount fails a handle's first `syncfs`, and fails no fewer than a dead ext4 does on the same kernel.
truncate -s 16M image
mke2fs -F image >/dev/null
mkdir ext4
mount -t ext4 -o loop image ext4
theirs=$(dead-handle ext4)
glockworks up farm --nodes 1 --masters 1 --size 8G --no-tls --lose-unflushed
ours=$(dead-handle farm/mnt/0 'kill -KILL $(head -n 1 farm/run/node-0.pid | cut -d" " -f1) && sleep 3')
echo "Of three calls, ext4 failed the first $theirs, and Glockworks the first $ours"
[ "$ours" -ge 1 ]
[ "$ours" -ge "$theirs" ]
