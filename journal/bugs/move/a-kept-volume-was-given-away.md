# A kept volume was given away

A model tester found it, and another model fixed it.

**How it showed.** Another job wrote the volume of a moving service with a long name (move-14).

**Cause.** The rack knows the heir's mount by the name `SERVICE@VOLUME`, and let any mount pass if that was too long.

**Fix.** `move` and `drain` refuse such a service by name. It takes 128 bytes, which is rare.

**Test.** `move/a-kept-volume-is-given-away`.
