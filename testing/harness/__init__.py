"""What the regression scripts, the audits and the benchmarks use to drive racks from outside."""
