# needs: kind=busy cores=1 seconds=60 gigabytes=2
# A store to a pinned page is kept, though the page goes before the daemon hears of its writeback.
glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls
pin "$(cat farm/run/node-0.pid)"
glockworks down farm
