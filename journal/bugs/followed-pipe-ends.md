# followed-pipe-ends

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** `--follow` exited 0 when a named pipe's writer closed it.

**Cause.** A pipe was read once.

**Fix.** It is opened again for the next writer.

**Test.** `FileTailTest.aFollowedPipeGoesOnWithItsNextWriter`

**Cost.** None.
