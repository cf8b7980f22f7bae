# A collector that resets idle connections got every line for ever

**Found by** the model that fixed syslog-loses-lines, by reading.

**How it showed.** In the test, the feed left its idle connection open after any number of resets.

**Cause.** A reset may have cost lines, so the feed sends the recent ones again, and then all that is in force. That connection went idle in its turn.

**Fix.** After two resets the feed ends a connection in good order once it has been idle for 5 s.

**Test.** `SyslogSenderTest.aCollectorThatResetsIdleConnectionsIsLeftNoneToReset`.

**Cost.** From then on each line comes twice, as it does at a collector that closes idle connections itself.
