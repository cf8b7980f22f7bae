# power-cut-then-rotation-skips

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A power cut shortened a log, 10 alerts were added, and it was rotated before the sensor was back. None got a verdict, and nothing warned.

**Cause.** A rotated file that did not fit the bookmark counted as finished. Only the live one was read again.

**Fix.** At a start, a rotated or copied file that begins alike but does not fit is read again too, and its old records are not posted.

**Test.** `RotationTest.whatFollowedAPowerCutIsReadThoughTheLogWasRotatedSince`

**Cost.** That file is read whole, once.
