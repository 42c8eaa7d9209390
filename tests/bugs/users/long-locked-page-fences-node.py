# needs: kind=busy cores=4 seconds=85 gigabytes=4
"""As locked-page-fences-node, but the threads are starved for longer than an excuse lasts."""
import pathlib, runpy, sys
sys.argv.append("long")
runpy.run_path(pathlib.Path(__file__).with_name("locked-page-fences-node.py"))
