# O1: a guest that was given a seat lost its log

**How it showed.** A guest's verdict was acknowledged as entry 1. Its key was added to the roster, as the guide said.
Its next verdict was entry 1 again, and no request reached the first.

**Cause.** Logs go by number, and clients by key. The key had two numbers, and `Directory` gave only the row.

**Fix.** A key writes one log. `roster publish` refuses a roster that seats a guest's key. A roster from a peer or a
file is still taken, since nodes that know different guests would otherwise keep different rosters, and any seat can
invite any key. So the rule is also kept where pages are made: an author whose disk or last seal shows a log of its key under another
number begins no second one and says why, and a witness that has such a log holds no first page. Only a page that the
key has signed counts, so a liar's invitation stops nobody. A read by id takes the first of the key's logs that has
begun, and `/v1/logs` also takes a number.

**Test.** `OneKeyOneLogTest`.

**Cost.** A guest needs a new key, and so a new id, for its seat. A liar that learns an applicant's key before the
roster is published can invite it. The refusal names that liar, and the applicant needs another key. No format changed.

**What is left.** A guest that an older version seated already has two logs. Its id names the seat's, and the other is
read by its number. Above 16 seats a row's witnesses need not hold the guest's log. There a roster that was forced past
the refusal, together with a key that is captured or has lost all record of its log, can still begin a second log. The
first is then read by its number. A node that has just lost its disk knows no guests, and so takes such a roster without being forced. `StuckOrTwiceTest` has that as a known bug.
