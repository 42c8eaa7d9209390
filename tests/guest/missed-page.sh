# needs: kind=busy cores=1 seconds=30 gigabytes=2
# A sync succeeds though an ordinary store's program is ahead of the daemon's catch, and drops the page at once.
glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls
pin
glockworks down farm
