# needs: kind=busy cores=1 seconds=130 gigabytes=2
# A sample of the audit's races gives only answers that a local file system could have given.
audit races --seed 1 --races 6 --lanes 2 --out /tmp
