# needs: kind=busy cores=1 seconds=30 gigabytes=2
# A node refuses to mount while its kernel grants file leases, unless the configuration allows them.
# With the package's setting it mounts, and no program gets a lease.
expect() { [ "$1" = "$2" ] || { echo "Expected \"$2\", and got \"$1\""; exit 1; }; }
leases() { echo "$(take-lease farm/mnt/0/scene) $(take-lease farm/mnt/1/scene)"; }

expect "$(cat /proc/sys/fs/leases-enable)" 1
unset GLOCKWORKS_ALLOW_FILE_LEASES
glockworks up farm --nodes 2 --masters 1 --size 8G --no-tls 2>refusal && exit 1
grep 'sysctl -w fs.leases-enable=0' refusal
glockworks down farm
glockworks up farm --allow-file-leases
echo shot >farm/mnt/0/scene
expect "$(leases)" "granted granted"
expect "$(cat /proc/sys/fs/leases-enable)" 1
glockworks down farm

sed -i 's/^allow_file_leases = true/allow_file_leases = false/' farm/cluster.toml
glockworks up farm 2>refusal && exit 1
grep 'sysctl -w fs.leases-enable=0' refusal
expect "$(grep -c glockworks /proc/mounts)" 0

sysctl -p /files/60-glockworks.conf
glockworks up farm
expect "$(cat farm/mnt/1/scene)" shot
expect "$(leases)" "EINVAL EINVAL"
glockworks down farm
