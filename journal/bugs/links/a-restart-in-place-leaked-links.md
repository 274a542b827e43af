# A restart in place leaked links

A model tester found it, and another model fixed it.

**How it showed.** A memory blade with 128 descriptors stayed dead after about 70 deaths (record-2).

**Cause.** Only `exec` had ever closed the links on which a dead blade asks whether it may restart.

**Fix.** The blade closes them. No cost.

**Test.** `record/a-blade-that-keeps-its-pages-leaks-links`.
