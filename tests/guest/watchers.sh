# needs: kind=busy cores=1 seconds=30 gigabytes=2
# Faults, recalls and `syncfs` have the daemon open a mapped file. No watcher hears of it, and no scanner holds it up.
glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls
watch-mapping
glockworks down farm
