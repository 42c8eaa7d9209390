# needs: kind=busy cores=2 seconds=13
"""One node zeroes part of a file's last page and reads it, while another keeps cutting the file. Right: every zeroing succeeds."""
from raced_zeroing import *
run(lambda: race()[1], "--size", "1G")
