# needs: kind=busy cores=1 seconds=50 gigabytes=2
# A new daemon takes over the bell with the mount: no sync fails meanwhile, and what one confirms afterwards survives a crash.
glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls --lose-unflushed
exec 7>>farm/mnt/0/log
(while [ ! -e stop ]; do echo line >&7; echo line >>copy; sync -f farm/mnt/0; done) &
syncer=$!
glockworks restart node-0 --config farm
touch stop
wait $syncer
exec 7>&-
cmp copy farm/mnt/1/log
confirm syncfs "$(cat farm/run/node-0.pid)"
