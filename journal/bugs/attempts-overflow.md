# The count of drafts overflowed after 650 days

Who found it was not recorded.

**How it showed.** From reading: `Author.attempt` is an `int` that grew with every draft. Past its range each draft would throw until a restart.

**Fix.** It starts again at each seal. Drafts are ordered by page number first, so nothing else changes.

**Test.** `AuthorTest.attemptsAreCountedForEachPageSoThatTheyNeverOverflow`. It cost nothing, and nothing is left.
