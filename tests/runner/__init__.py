"""The one queue for all tests. tests/README.md describes it."""
