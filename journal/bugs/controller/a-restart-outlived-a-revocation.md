# A service's restart outlived a revocation (control-10)

**Found** by a model, testing 0ef09670. Its saved credentials still worked after `--revoke` and `stop`.

**Cause.** Each attempt got the present generation.

**Fix.** A service keeps the generation of the credentials that detached it.

**Cost.** Until it is detached again, such a service's credentials do not work on other racks' processor blades.

**Tests.** The script.
