# A file system without a journal was mounted

Id: mounts-3 at 0ef09670. A model tester found it, and a model fixed it.

**How it showed.** After a crash, an ext2 image was mounted again unchecked. All 20 synced files then held other files' data.

**Cause.** A mount checked only the magic number.

**Fix.** It refuses a file system without a journal, and says how to add one.

**Cost.** Such a volume needs `tune2fs -j` once.

**Test.** The script.
