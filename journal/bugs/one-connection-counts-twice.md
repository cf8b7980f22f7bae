# one-connection-counts-twice

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** Eight SSH sessions passed for guessing at two taps, around a port forward, or from two routers' clocks. SYNs that were sent again passed for a scan in Zeek's log.

**Cause.** Only routers' records were checked for copies, and those by destination and within 2 s.

**Fix.** Every reader with source ports knows a login again by its source and port, and an IDS's failed try by both ends. Once there are more than taps or retries could cause, all count. Dropping those too was tried first, and hid guessers who keep to one port. Dropping a login's copies [hid visits to honeypots](copy-hides-honeypot.md), so they are now passed on, marked.

**Test.** Five tests of `TrimmedAndDoubledLogsTest`, of which four failed before. One of `HonestTrafficTest` had used one source port for separate tries.

**Cost.** 2 MiB. A guesser who keeps to one source port and stays under five logins in 10 s counts once in that time.
