"""The scenarios of `scripts/audit.py` and `scripts/audit-hosts.py`, and the clients that record their histories."""
