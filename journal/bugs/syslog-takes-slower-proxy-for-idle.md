# syslog-takes-slower-proxy-for-idle

**Found by** a model that wrote none of the code, testing the fixes of the sensor and the feed.

**How it showed.** A proxy before an absent collector gave up after 6 s, and then after 15 s. A block and a lift were lost, with no `reset`.

**Cause.** A close after a trial of twice the earlier length passed for an idle timeout, which a slower dial fits too.

**Fix.** [One rule](../syslog-delivery.md): only a connection of 3 minutes proves anything.

**Test.** `SyslogSenderTest.aProxyThatGivesUpLaterThanBeforeLosesNoLine`

**Cost.** A collector with a short idle timeout gets the last line again for 3 minutes, at half that timeout.
