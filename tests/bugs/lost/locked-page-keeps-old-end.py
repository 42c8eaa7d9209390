# needs: kind=waits cores=2 seconds=12
"""As locked-page-leaves-old-ends, but the page that cannot be dropped is the log's own. Its end cannot be hidden, so the append must wait."""
import pathlib, runpy, sys
sys.argv.append("own")
runpy.run_path(pathlib.Path(__file__).with_name("locked-page-leaves-old-ends.py"))
