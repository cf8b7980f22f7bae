# stale-sampling-rate

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** After pmacctd was restarted with no sampling, a call was a flood.

Its cause, fix, test and cost are those of [two-exporters-one-address](two-exporters-one-address.md).
