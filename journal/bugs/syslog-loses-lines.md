# syslog-loses-lines

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** Lines sent while the collector rebooted never came, and no `reset` followed.

**Cause.** A line that the kernel took counted as delivered. The UDP socket heard no errors.

**Fix.** The sender looks for failures while idle too, and sends its recent lines again. A `reset` follows a failure or a restart.

**Test.** `FeedCommandTest`

**Cost.** Up to 20 minutes of lines come twice after any end of a connection. Datagrams that are dropped in silence are still lost. If the feed stops during an outage, the `reset` mends the state, but the lines in flight are lost.
