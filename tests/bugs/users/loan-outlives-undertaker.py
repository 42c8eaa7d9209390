# needs: kind=busy cores=4 seconds=15
"""As loan-outlives-daemon, but the supervisor and the undertaker are killed too."""
import pathlib, runpy, sys
sys.argv.append("all")
runpy.run_path(pathlib.Path(__file__).with_name("loan-outlives-daemon.py"))
