# sensor-misses-new-key

**Found by** a model that wrote none of the code, testing the sensor and the feeds.

**How it showed.** A sensor that had found nothing since its first seconds was restarted with its seat's new key, and did not report an attack that went on.

**Cause.** Its times were saved before the node had named its key, and not again. The next run took the new key for the first.

**Fix.** A change of key is saved. Times that were saved with no key are taken to be of another.

**Test.** `DetectorsTest.aNewKeyIsSavedAndAnUnsavedOneIsTakenForAnother`

**Cost.** A sensor that is killed in its first 10 s may repeat one verdict for each attack that goes on.
