# needs: kind=busy cores=1 seconds=25 gigabytes=2
# No `syncfs` should succeed on a dead mount, but the second through one handle does.
glockworks up farm --nodes 1 --masters 1 --size 8G --no-tls --lose-unflushed
outlive twice 'mkdir farm/mnt/0/scene && kill -KILL $(head -n 1 farm/run/node-0.pid | cut -d" " -f1) && sleep 3'
