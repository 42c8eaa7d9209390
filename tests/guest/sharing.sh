# needs: kind=busy cores=1 seconds=90 gigabytes=2
# The main job gives right answers, and so do mappings, reads, writes and appends that meet in one file.
# The open bug old-kernels-miss-a-page shows here now and then, as an EIO and that line of the log.
step() {
    if "$@" >output 2>&1; then cat output; return; fi
    cat output
    if grep -q "Input/output error" output && grep -q "dropped before it was caught" farm/log/node-* &&
        ! grep -v "status == 0" output | grep -Eq "not so|[1-9][0-9]* wrong"; then echo "BUG SHOWN"; fi
    exit 1
}
glockworks up farm --nodes 3 --masters 1 --size 8G --no-tls
glockworks status --config farm | grep -A 3 "^The kernel of node-., node-., node-. lacks"
step glockworks bench render --procs 6 --seconds 2 --textures 16 farm/mnt/0 farm/mnt/1 farm/mnt/2
for case in "additions 2" "mixture 3" "bypass 0.5" "appends 0.5" "privileges 0"; do
    echo "share $case"
    step share $case
done
glockworks down farm
