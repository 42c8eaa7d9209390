# needs: kind=busy cores=1 seconds=90 gigabytes=2
# The main job gives right answers, and so do mappings, reads, writes and appends that meet in one file.
glockworks up farm --nodes 3 --masters 1 --size 8G --no-tls
glockworks status --config farm | grep -A 3 "^The kernel of node-., node-., node-. lacks"
glockworks bench render --procs 6 --seconds 2 --textures 16 farm/mnt/0 farm/mnt/1 farm/mnt/2 2>progress || { cat progress; exit 1; }
for case in "additions 2" "mixture 3" "bypass 0.5" "appends 0.5" "privileges 0"; do
    echo "share $case"
    share $case
done
glockworks down farm
