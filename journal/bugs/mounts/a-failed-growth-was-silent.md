# A failed growth was silent

Id: client-5. A model tester found it.

Under `run --volume`, a file system that could not grow stayed small with no word, since its mount's stderr goes nowhere. The mount now hands that line to `run` with its first answer.

**Test.** `client/a-volume-that-cannot-grow-says-nothing.py`.
