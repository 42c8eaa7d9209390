# needs: kind=busy cores=1 seconds=30 gigabytes=2
# A sync succeeds though an ordinary store's page has gone before the daemon could catch it, and a debugger has its program.
glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls
pin traced
glockworks down farm
