# syslog-loses-lines-behind-proxy

**Found by** a model that wrote none of the code, testing the sensor and the feeds.

**How it showed.** The collector behind a TCP proxy was away for 30 s. A block and a lift were lost for good, with no `reset`.

**Cause.** A repeat counted as delivered if its connection had stayed open for 5 s. A proxy keeps one open while it dials, and then closes it in good order.

**Fix.** Repeats are kept until a connection has lasted 3 minutes, or has been kept busy for twice as long as the last one lasted and is then closed only when idle. A close while busy is a failure, so a `reset` follows.

**Test.** `SyslogSenderTest`

**Cost.** A collector with an idle timeout under 3 minutes gets the recent lines once more than before, and the last one about six times. If over 50,000 lines go into a proxy whose collector is back by the next connection or the one after, the oldest were still lost with no `reset`. [One rule](../syslog-delivery.md) has replaced this fix.
