# A table read another file's pages

Ids: gate-4. Found by a model tester at 0ef09670.

A discarded page of a copied table had the contents of another library. Files were known by the device and inode in `maps`, which are not unique across subvolumes or an overlay's layers.

Each table's file is now opened, and shared only if `stat` says that it is the same.

Test: gate-4.
