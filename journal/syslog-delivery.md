# When a syslog line counts as delivered

*Status: stands. Subject: operating.*

Syslog has no acknowledgements. A proxy that dials an absent collector takes lines and closes in good order. So does a healthy collector that limits a connection's age or silence.
Three fixes guessed which it was from the time of the close. Each guess had a case that [lost lines](bugs/syslog-takes-slower-proxy-for-idle.md), or [repeated them every few seconds](bugs/syslog-repeats-for-ever.md).

A proxy that gives up after 10 s and a collector that closes at an age of 10 s look exactly alike. One answer is safe for both: to repeat, but rarely.

## The rule

**Only a connection that has lasted 3 minutes proves its lines,** since Linux stops dialling after 127 s. Until then the lines are owed, or [a `reset` if they cannot be kept](bugs/long-syslog-outage.md). The time of a close decides when they are sent again, and never whether.

| round | when | |
|---|---|---|
| 1 | at once | It is enough for a collector that has restarted |
| 2 | at once | The connection is kept busy with its last line, which proves a collector with an idle timeout |
| 3 | at once | With a `reset`, as are all that follow |
| later | after 2 minutes, doubling to an hour | Meanwhile a connection is kept open. If it lasts twice as long as the others, the far end has changed, and the round comes at once |

The guess at an idle timeout is deleted, with the busy loop that held the feed for 5 s, and the half-closed connection that passed for a proof.

## Options

These were reasoned, and not built.

| option | why not |
|---|---|
| Stop after a few rounds | It loses lines in any longer outage |
| Repeat only when a connection outlasts the others | A collector's idle timeout may be shorter than its proxy's patience |
| Keep a connection busy with empty lines | Some collectors log them, or fail to parse them |

## Changed tests

Two tests of `FeedCommandTest` wanted the repeats to end after a connection of 5 s, which is the guess that lost lines. They are now in `SyslogSenderTest`, on a clock that the test moves, and want the same end after 3 minutes. No test has an idle timeout under 3 s any more.
