# needs: kind=busy cores=4 seconds=10
"""As freed-cache-fences-node, but the file is too small for the daemon to keep its inode. The starved program must lose its processor within a few milliseconds."""
import pathlib, runpy, sys
sys.argv.append("small")
runpy.run_path(pathlib.Path(__file__).with_name("freed-cache-fences-node.py"))
