# syslog-repeats-for-ever

**Found by** a model that wrote none of the code, reading the earlier fixes.

**How it showed.** A collector that closes connections after under 5 s of silence got the same lines again and again.

**Cause.** It looked like a proxy with nobody behind it.

**Fix.** After the second quick close, the sender keeps the connection busy for 5 s with its last line. One that stays open so long has a collector.

**Test.** `FeedCommandTest.aCollectorThatSoonClosesIdleConnectionsGetsNoRepeatsForEver`

**Cost.** Such a collector gets each line three times, and the last a dozen times. One that ends idle connections with a TCP reset still looks as if it had crashed, each time.
