# needs: kind=busy cores=1 seconds=30 gigabytes=2
# Overlapping calls of `syncfs` on a mount that has left its mount point all fail while its daemon is frozen.
glockworks up farm --nodes 1 --masters 1 --size 8G --no-tls
outlive frozen 'mkdir scene && kill -STOP $(head -n 1 /tmp/farm/run/node-0.pid | cut -d" " -f1)'
