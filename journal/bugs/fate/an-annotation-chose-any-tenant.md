# An annotation chose any tenant (use-9)

Found by a model tester, and fixed by a model.

**How it showed.** An image's own annotations put its container in another tenant's group.

**Cause.** The runtime has the operator's rights, and took the tenant from an annotation.

**Fix.** The tenant comes from the runtime's environment, which only the operator sets.

**Cost.** Each further tenant needs a wrapper of two lines.

**Left.** An image can still name a group of that tenant. The bundle does not say where an annotation came from.

**Tests.** `containers/an-image-picks-its-tenant-and-group.py`, `containers/a-runtime-names-its-tenant.py`.
