"""The recorder, checkers and scenarios behind `scripts/audit.py`."""
