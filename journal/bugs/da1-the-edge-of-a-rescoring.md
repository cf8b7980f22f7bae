# DA1: a rescoring sank an honest seat for a mistake that had been excused

Found by an independent tester of the decisions, on real processes. It came with the fix of [N3-long](n3-a-fall-lost-in-a-crash.md).

**How it showed.** Five of 8 honest seats shared a mistake on 120 prefixes, and one of them made it just after a minute had ended. All kept their weight. Twelve minutes later all stopped for 40 s.
Then that seat weighed 0.28 at every node, and a block that 25% wanted was not made.

**Cause.** A rescoring read verdicts and confirmations from the same moment on. So its first confirmations were judged without the other four seats' verdicts, and the mistake looked like one seat's.

**Fix.** Verdicts are read from 11 minutes before the first confirmation, wherever the confirmations begin.

**Test.** `RescoringTest.aMistakeThatFiveSharedStaysExcused`.

**Cost.** The second reading takes up to 11 more minutes of pages.
