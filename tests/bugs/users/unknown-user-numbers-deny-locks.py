# needs: kind=busy cores=4 seconds=5
"""Somebody has a range of user numbers that `/etc/subuid` does not list, as when a directory service gives it. Each number gets an allowance of record locks, which uses up
the masters' memory, and another user's first lock is refused. Right: other users are not affected."""
from tools import *
from user_numbers import denies_another_user
FIRST = 2_000_000_000    # far above the ranges that a machine gives out by itself
run(lambda: denies_another_user(FIRST), "--masters", "1", "--master-memory", "2M")
