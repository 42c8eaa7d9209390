# needs: kind=busy cores=1 seconds=30 gigabytes=2
# A store through a mapping that is made during a punch is kept, or the sync fails.
glockworks up farm --nodes 1 --masters 1 --size 8G --no-tls
map-in-punch
glockworks down farm
