# needs: kind=busy cores=1 seconds=60 gigabytes=2
# One long write through O_RDWR is whole, though a program on its node keeps reading the file.
glockworks up farm --nodes 1 --masters 1 --size 8G --no-tls
long-write
