# needs: kind=busy cores=1 seconds=30 gigabytes=2
# Overlapping calls of `syncfs` are each told of a crash, though the mount has left its mount point.
glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls --lose-unflushed
outlive detached 'mkdir farm/mnt/0/scene && kill -KILL $(head -n 1 farm/run/node-0.pid | cut -d" " -f1) && sleep 1 && glockworks up farm >/dev/null'
# The mount has lived on.
[ -d farm/mnt/1/alive ]
