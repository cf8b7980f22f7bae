# A read token could have a node ask every seat without end

Who found it was not recorded.

**How it showed.** From [reading](../review-logs.md#asking-every-seat), and then in a test. At 132 seats, 300 reads of one entry each had a node send some 70,000 questions in a second.

**Cause.** The API bounds the entries that are being read. Above 129 seats a read at a node that is no witness [asks every seat](c3-read-believed-the-author.md#asking-every-seat-c3-sample), however few entries it wants.

**Fix.** In such a mesh the polls of all reads take turns, at 2,000 questions a second (`PollQueue`). A new read that would wait over 2 s gets a 503 at once. One that has begun waits for as long as its 15 s allow, so that some always end.

**Test.** `ManyReadsTest`.

**Cost.** By arithmetic, a node of 3,000 that is no witness of a log reads 256 of its pages in 1.6 s at best, and a witness 12 times that in a second. A read token can still use that up, and so get 503s for other readers.
Up to 129 seats nothing changes. No format changed.
