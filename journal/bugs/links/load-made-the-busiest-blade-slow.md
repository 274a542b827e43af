# Load made the busiest blade slow

A model tester found it, and another model fixed it.

**How it showed.** Under Reno, a sound blade with twice its peers' writes was called slow and emptied (fleet-4).

**Cause.** A queue forms only at the fullest link, but only a queue that other blades showed was excused.

**Fix.** A blade that is alone on its host, and is sent a quarter more operations than every other distant one, is excused up to a second. So such a blade that really is slow is named only once the load is light or even. Operations stand in for bytes.

**Test.** `fleet/the-racks-own-load-makes-a-sound-blade-slow`.
