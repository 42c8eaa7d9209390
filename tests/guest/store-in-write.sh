# needs: kind=busy cores=1 seconds=30 gigabytes=2
# A write never goes over a store whose program had already seen that write. It may fail instead, but only if they share bytes.
glockworks up farm --nodes 3 --masters 1 --size 8G --no-tls
store-in-write
glockworks down farm
