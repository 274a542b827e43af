"""The scenarios of the audits in `testing/audit`, and the clients that record their histories."""
