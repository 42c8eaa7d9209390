# needs: kind=busy cores=1 seconds=90 gigabytes=2
# The main job gives right answers, and so do mappings, reads, writes and appends that meet in one file.
# The open bug old-kernels-miss-fails-sync shows here now and then, as an EIO and a new line of the log. Nothing else is excused.
misses() { cat farm/log/node-* | grep -c "dropped before it was caught" || true; }
is_shown=false
step() {
    before=$(misses)
    if "$@" >output 2>&1; then cat output; return; fi
    cat output
    grep -q "Input/output error" output
    [ "$(misses)" -gt "$before" ]
    if grep -v "status == 0" output | grep -Eq "not so|[1-9][0-9]* (wrong|hung|missed)"; then exit 1; fi
    is_shown=true
}
glockworks up farm --nodes 3 --masters 1 --size 8G --no-tls
glockworks status --config farm | grep -A 3 "^The kernel of node-., node-., node-. lacks"
step glockworks bench render --procs 6 --seconds 2 --textures 16 farm/mnt/0 farm/mnt/1 farm/mnt/2
for case in "additions 2" "mixture 3" "bypass 0.5" "appends 0.5" "privileges 0"; do
    echo "share $case"
    step share $case
done
# An unmount would report the loss too.
if $is_shown; then echo "BUG SHOWN"; exit 1; fi
glockworks down farm
