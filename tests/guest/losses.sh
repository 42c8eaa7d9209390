# needs: kind=busy cores=1 seconds=30 gigabytes=2
# After a crash, `syncfs` fails once for each program that was running, even through a new handle.
glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls --lose-unflushed
outlive mounted 'mkdir farm/mnt/0/scene && kill -KILL $(head -n 1 farm/run/node-0.pid | cut -d" " -f1) && sleep 1 && glockworks up farm >/dev/null'
