# needs: kind=busy cores=4 seconds=10
"""As getcwd-fails-beside-moves, but the names go round by renames, through a spare one."""
import pathlib, runpy, sys
sys.argv.append("renames")
runpy.run_path(pathlib.Path(__file__).with_name("getcwd-fails-beside-moves.py"))
