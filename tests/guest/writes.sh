# needs: kind=busy cores=1 seconds=40 gigabytes=2
# Writes by a loop device or by AIO succeed, though their callers might be appending. So an image on the volume can be mounted for writing.
# Where a write goes through the cache, it never undoes a store whose program had seen it. It may fail instead, but only if they share bytes.
glockworks up farm --nodes 3 --masters 1 --size 8G --no-tls
write-by-aio
head -c 1048576 /dev/urandom >data
truncate -s 8M farm/mnt/0/image
mke2fs -F farm/mnt/0/image >/dev/null
mkdir inside
mount -t ext4 -o loop farm/mnt/0/image inside
dd if=data of=inside/data bs=64k conv=fsync
umount inside
mount -t ext4 -o loop,ro farm/mnt/1/image inside
cmp data inside/data
umount inside
if glockworks status --config farm | grep -q "mappings of uncached handles"; then store-in-write; else [ "$(uname -r | cut -d. -f2)" -ge 6 ]; fi
