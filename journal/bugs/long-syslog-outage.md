# long-syslog-outage

**Found by** the model that fixed syslog-loses-lines-behind-proxy.

**How it showed.** By reading: of over 50,000 lines that went into a proxy during a brief outage, the oldest were lost with no `reset`.

**Cause.** Lines were forgotten for room, though nothing had shown that they arrived.

**Fix.** [One rule](../syslog-delivery.md): then a `reset` is owed, until their connection is proved.

**Test.** `SyslogSenderTest.linesThatAreTooManyToKeepBringAResetIfTheirConnectionProvedNothing`

**Cost.** A `reset` too many if a healthy collector closes a young connection after so many lines.
