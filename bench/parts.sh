#!/bin/bash
# The benchmark has three parts. Each round of a comparison runs the next one on both commits.
here=$(dirname $(realpath $0)); echo >> .round; export VOLUME=memory GLOCKWORKS=$PWD/target/release/glockworks YARDSTICK=$(realpath ../shared/yardstick/yardstick) LOAD=$PWD/load
case $(wc -l < .round) in
1) $here/build-load.py $YARDSTICK.cpp $LOAD
   NODES=96 PROCS=4000 WARM=6 PATIENCE=18 timeout 170 scripts/isolated $here/faults.py $PWD/out 2000 host freeze-host 2>&1 | grep -E "peers|fsck|settled|Error" | cut -c1-100; $here/read-faults.py out 2>&1 | tail -c 1600;;
2) timeout 200 scripts/isolated $here/thousand.py 1000 hotdir:2000 render:300 append:2000 kill:300 2>&1 | grep -v ^umount | tail -c 1950;;
3) timeout 120 scripts/isolated $here/thousand.py 96 hotdir:2000 render:300 append:2000 2>&1 | grep -v ^umount | tail -c 1950;;
esac
