# A port kept every unmapped volume (library-5)

Found by a model tester, and fixed by a model.

**How it showed.** Each round of map, read and unmap leaked a memory area.

**Cause.** A port kept each mapping's watermarks for ever.

**Fix.** It drops the ended mappings whenever it attaches a new one.

**Tests.** `library/a-port-keeps-every-unmapped-volume.py`.
