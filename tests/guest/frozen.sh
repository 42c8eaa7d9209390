# needs: kind=busy cores=1 seconds=30 gigabytes=2
# A call that its daemon has read fails within 30 s though the daemon freezes.
freeze() { kill -STOP "$(head -n 1 farm/run/node-$1.pid | cut -d' ' -f1)"; }
glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls
echo shot >farm/mnt/1/scene
freeze 1
cat farm/mnt/0/scene 2>refusal &
sleep 1
freeze 0
sleep 29
grep 'Input/output error' refusal
