"""What `bench-tenants.py` and `check-tenants.py` share: ordinary programs, and ways to confine their memory."""
