# syslog-repeats-for-ever

**Found by** a model that wrote none of the code, reading the earlier fixes, and again by one that tested this fix.

**How it showed.** A collector that closed connections after under 5 s of silence got the same lines again and again. After the first fix, which kept a connection busy for 5 s, one that closed them at an age of 10 s got the whole state 23 to 29 times in 100 s.

**Cause.** Each looked like a proxy with nobody behind it, and every close brought a repeat at once.

**Fix.** [One rule](../syslog-delivery.md): after three rounds the repeats pause, for 2 minutes at first and an hour at most. The first fix is deleted.

**Test.** `SyslogSenderTest.aCollectorThatLimitsTheAgeOfConnectionsGetsRepeatsEverMoreRarely`

**Cost.** The repeats never quite end: a collector that keeps no connection for 3 minutes gets the whole state every hour. It cannot be told from such a proxy, for which to stop would be a loss.
