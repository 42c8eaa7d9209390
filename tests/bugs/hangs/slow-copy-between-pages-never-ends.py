# needs: kind=waits cores=2 seconds=45
"""As copy-between-hot-pages-never-ends, but the disk is 0.3 s away, so that one page takes longer to come than the other is kept."""
import os, pathlib, runpy
os.environ["DELAY"] = "0.3"
runpy.run_path(pathlib.Path(__file__).parents[1] / "stuck/copy-between-hot-pages-never-ends.py")
