# note-is-altered

**Found by** a model that wrote none of the code, testing under stress.

**How it showed.** Under `LC_ALL=C` an umlaut was signed as two U+FFFD, and a note `@NAME` became the text of that file.

**Cause.** The JVM decodes arguments by the locale, and picocli expands `@` files.

**Fix.** Such a note is refused, and no argument is expanded.

**Test.** `PolicyCommandsTest.aNoteIsSignedAsTypedOrRefused`.

**Cost.** `@FILE` arguments, which the manual never had, are gone, except for `node`, which takes no free text.
