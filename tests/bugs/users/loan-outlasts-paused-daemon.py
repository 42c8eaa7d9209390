# needs: kind=busy cores=4 seconds=6
"""As loan-outlives-daemon, but the daemon is only paused."""
import pathlib, runpy, sys
sys.argv.append("pause")
runpy.run_path(pathlib.Path(__file__).with_name("loan-outlives-daemon.py"))
