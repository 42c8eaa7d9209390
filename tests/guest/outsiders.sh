# needs: kind=busy cores=1 seconds=40 gigabytes=2
# These kernels discard an entry whose check gives EACCES. So a program outside the node's process namespace gets ENOMEM for
# each entry that the kernel has, and programs inside keep their mounts, open files and working directories.
glockworks up farm --nodes 1 --masters 1 --size 8G --no-tls
mkdir apart farm/mnt/0/shot
touch farm/mnt/0/frame farm/mnt/0/settings
echo own >own
outsider
